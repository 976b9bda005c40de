"""`alate run`, `alate eval` and the piped REPL."""

import signal
import subprocess

import pytest

from harness import EXECUTABLE, wait_until


@pytest.mark.parametrize("source, expected_status", [
    ("1", 0), ("(exit)", 0), ("(exit 7)", 7), ("(exit #f)", 1), ("(raise 'object)", 1),
    ("(car", 1), ("(if)", 1), ("(spawn-link (lambda () (car 1))) (recv)", 1),
    ("(process-exit 'normal)", 0), ("", 0)])
def test_exit_status(alate, source, expected_status):
    assert alate.run_program(source, check=False).returncode == expected_status


def test_exit_unwinds_and_arguments_are_passed(alate):
    source = "(dynamic-wind values exit (lambda () (write (cdr (command-line)))))"
    assert alate.run_program(source, "--", "--flag", "a,b").stdout == '("--flag" "a,b")'


def test_error_shows_excerpt_backtrace_and_node(cluster):
    result = cluster.run_program(
        "(define (divide x)\n  (/ x 0))\n(await (async 'n1 (lambda () (list (divide 1)))))",
        check=False)
    assert "raised on node n1" in result.stderr
    assert "2 |   (/ x 0))" in result.stderr
    assert "program.scm:2 in divide" in result.stderr and "program.scm:3" in result.stderr


def test_file_is_expanded_before_it_runs(alate):
    result = alate.run_program('(display "started")\n(let ((x)) x)', check=False)
    assert result.stdout == ""
    assert "program.scm:2:7: expected a binding" in result.stderr


@pytest.mark.parametrize("source, expected_note", [
    ("(lenght '(1))", "did you mean length?"),
    ("(define portfolio 1) portfolo", "did you mean portfolio?"),
    ("(import (scheme base)) (display 1)", "does not import it from (scheme write)")])
def test_unbound_variable_has_a_suggestion(alate, source, expected_note):
    assert expected_note in alate.run_program(source, check=False).stderr


def test_files_are_found_relative_to_the_program(alate, tmp_path):
    (tmp_path / "desk").mkdir()
    (tmp_path / "desk/rates.sld").write_text(
        '(define-library (desk rates) (export rate) (import (scheme base)) (include "rate.scm"))')
    (tmp_path / "desk/rate.scm").write_text("(define rate 3)", encoding="utf-16")
    (tmp_path / "assign.scm").write_text("(set! total rate)")
    (tmp_path / "main.scm").write_text("""
        (import (alate) (desk rates))
        (define total 0)
        (define reader (spawn (lambda () (recv (('call from _) (reply from total))))))
        (load "assign.scm")
        (write (call reader 'get))""")
    assert alate.run_command("run", tmp_path / "main.scm").stdout == "3"


def test_piped_repl_continues_after_errors(alate):
    result = alate.run_command(
        input='(define x\n 2) "a"\n(car x) (if) (values x 3)\n) 4\n(if #f #f) #\\a\n(list',
        check=False)
    assert result.returncode == 1
    assert result.stdout == '"a"\n2\n3\n#\\a\n'
    assert result.stderr.count("error: ") == 4


def test_redefinition_reaches_existing_procedures_but_no_running_process(cluster):
    repl = cluster.start_repl()
    repl.evaluate("""
        (define (get-factor) 2)
        (define (scale x) (* (get-factor) (square x)))
        (define (serve) (recv (('call from x) (reply from (scale x)) (serve))))
        (define server (spawn 'n0 serve))
        (define (get-factor) 3)
        (define (square x) x)""")
    assert repl.evaluate("(list (scale 5) (await (async 'n0 (lambda () (scale 5)))))") == "(15 15)"
    assert repl.evaluate("(call server 5)") == "50"


def test_failed_definition_keeps_the_previous_meaning(alate):
    result = alate.run_command(input="(define (length x) (if))\n(length '(1))", check=False)
    assert result.returncode == 1
    assert result.stdout == "1\n"


def test_first_assignment_of_a_sent_constant_raises(alate):
    repl = alate.start_repl()
    assert repl.evaluate("(define a 1) (define (get-a) a) (set! a 2) (get-a)") == "2"
    repl.evaluate("(define b 1) (define (get-b) b) (await (async get-b)) (collect-garbage)")
    assert repl.evaluate("(set! b 2) b") == "1"
    repl.wait_for_error("b was already sent as a constant")
    assert repl.evaluate("(define b 3) (set! b 4) (await (async get-b))") == "4"


@pytest.mark.parametrize("blocking_form", ["(recv)", "(let loop () (loop))"])
def test_interrupt_kills_only_the_current_evaluation(cluster, blocking_form):
    repl = cluster.start_repl()
    repl.evaluate("""
        (define (start-server name)
          (let ((parent (self)))
            (spawn 'n1 (lambda () (register! name (self)) (send parent 'ready) (recv)))
            (recv)))
        (start-server 'earlier)""")
    repl.send_input(f"(begin (display (start-server 'current)) (newline) {blocking_form})")
    assert repl.read_line() == "ready"
    repl.process.send_signal(signal.SIGINT)
    repl.wait_for_error("interrupted")
    wait_until(lambda: repl.evaluate("(whereis 'current 'n1)") == "#f")
    assert repl.evaluate("(pid? (whereis 'earlier 'n1))") == "#t"


def test_repl_survives_endless_recursion_and_a_linked_crash(alate):
    repl = alate.start_repl("--max-memory", "128M")
    repl.evaluate("(define (recurse) (+ 1 (recurse))) (recurse)")
    repl.wait_for_error("memory")
    repl.evaluate('(begin (spawn-link (lambda () (error "child failed"))) (recv))')
    repl.wait_for_error("child failed")
    assert repl.evaluate("(procedure? recurse)") == "#t"


def test_migrated_process_keeps_its_definitions(cluster):
    assert cluster.evaluate("""
        (define parent (self))
        (spawn-link 'n0 (lambda ()
                          (eval '(begin (define rate 1) (define (get-rate) rate)))
                          (migrate! 'n1)
                          (let ((before (eval '(get-rate))))
                            (eval '(define rate 2))
                            (send parent (list before (eval '(get-rate)))))))
        (recv)""") == "(1 2)"


def test_help_and_time(alate):
    assert alate.evaluate("(help map)").startswith("(map procedure items)\n")
    assert alate.evaluate("(help 'car)").startswith("(car pair)\n")
    assert "defined at <eval>:1" in alate.evaluate("(define (price x) x) (help price)")
    assert "dataset-map" in alate.evaluate('(apropos "dataset")')
    result = alate.run_command("eval", "(time (+ 1 2))")
    assert result.stdout == "3\n" and "ms elapsed" in result.stderr


def test_endless_macro_definitions_reach_a_limit(alate):
    assert alate.evaluate("""
        (guard (error (#t (limit-error? error)))
          (let loop ()
            (eval `(define-syntax ,(gensym) (syntax-rules () ((_) ,(iota 100)))))
            (loop)))""", "--max-memory", "64M") == "#t"


def test_piped_form_reads_the_input_that_follows_it(alate):
    long_line = "x" * 200_000
    source = f"(read-line)\nfirst )\n(string-length (read-line))\n{long_line}\n(read) datum (+ 1 2)"
    assert alate.run_command("repl", input=source).stdout == '"first )"\n200000\ndatum\n3\n'


def test_copy_of_a_top_level_continuation_finishes_the_program(alate):
    source = """(define cell (box #f))
                (send (self) cell)
                (call/cc (lambda (continuation) (set-box! cell continuation) ((unbox cell) 1)))
                (collect-garbage)
                (display "finished")"""
    assert alate.run_program(source).stdout == "finished"


def test_piped_form_of_many_reads(alate):
    source = "(length '(" + "1.5\n" * 200_000 + "))\n(+ 1 2)\n"
    assert alate.run_command("repl", input=source).stdout == "200000\n3\n"


def test_existing_procedure_follows_imports_and_definitions(alate):
    library = """(define-library (rates) (export rate) (import (scheme base))
                   (begin (define rate {})))
                 (import (rates)) (get-rate)"""
    source = ("(define (get-rate) rate)" + library.format(1) + library.format(2)
              + "(define rate 3) (get-rate)")
    assert alate.run_command("repl", input=source).stdout == "1\n2\n3\n"


def test_existing_closures_follow_a_redefined_builtin(alate):
    source = """(define cached (memoize (lambda (xs) (mean xs))))
                (define (make-counter step)
                  (let ((sum 0)) (lambda (xs) (set! sum (+ sum (* step (mean xs)))) sum)))
                (define counter (make-counter 10))
                (define (make-counter step) #f)
                (define table (make-hash-table))
                (hash-table-set! table 'all (list counter (case-lambda ((xs) (mean xs)) (() 0))))
                (define-values (later) (delay (mean '(1 3))))
                (define select (let ((low 1) (xs (list 1 2)) (high (list 5)))
                                 (lambda () (filter (lambda (x) (< low x (car high))) xs))))
                (counter '(1 3))
                (define (mean xs) 7)
                (cached '(1 3))
                (map (lambda (procedure) (procedure '(1 3))) (hash-table-ref table 'all))
                (eq? counter (car (hash-table-ref table 'all)))
                (force later)
                (define (filter keep? xs) (map keep? xs))
                (define (mean xs) 8)
                (await (async (lambda () (list (select) (counter '())))))"""
    result = alate.run_command("repl", input=source)
    assert (result.stdout, result.stderr) == ("20.0\n7\n(90.0 7)\n#t\n7\n((#f #t) 170.0)\n", "")


def test_computed_load_redefines_a_builtin_for_the_rest_of_the_file(alate, tmp_path):
    (tmp_path / "model.scm").write_text("(define (mean xs) 7) (define (exp x) 8)")
    program = tmp_path / "main.scm"
    program.write_text(f"""(define before (mean '(1 3)))
        (for-each (lambda (name) (load (string-append "{tmp_path}/" name))) '("model.scm"))
        (define (average xs) (mean xs))
        (define total (mean '(1 3)))
        (set! total (+ total (exp 0)))
        (write (list before (average '(1 3)) total (mean '(1 3))))""")
    result = alate.run_command("run", program)
    assert (result.stdout, result.stderr) == ("(2.0 7 15 7)", "")


def test_redefining_a_builtin_that_a_running_call_uses_raises(alate):
    source = """(define (main) (eval '(define (mean xs) 7)) (mean '(1 3)))
                (guard (raised (#t (display (error-object-message raised)))) (main))
                (mean '(1 3))"""
    output = alate.run_command("repl", input=source).stdout
    assert output.startswith("cannot replace mean while the code of main that uses it is running")
    assert output.endswith("2.0\n")


def test_procedure_that_eval_defines_uses_a_redefined_builtin(alate):
    source = "(eval '(define (average xs) (mean xs))) (define (mean xs) 0) (average '(5))"
    result = alate.run_command("repl", input=source)
    assert (result.stdout, result.stderr) == ("0\n", "")


@pytest.mark.parametrize("definition, name", [
    ("(define average (eval '(lambda (xs) (mean xs))))", "the procedure"),
    ("(eval `(define (average xs) (unbox ,(box 0)) (mean xs)))", "average")])
def test_other_procedure_from_eval_raises_for_a_redefined_builtin(alate, definition, name):
    source = f"""{definition} (define (mean xs) 0)
                 (guard (raised (#t (error-object-message raised))) (average '(5)))"""
    result = alate.run_command("repl", input=source)
    assert f"{name} was compiled with the previous definition of mean" in result.stdout
    assert "was compiled with the previous meaning of this name" in result.stderr


def test_environment_loads_an_edited_library_again(alate, tmp_path):
    source = """(define (get-rate rate)
                  (with-output-to-file "rates.sld"
                    (lambda () (write `(define-library (rates) (export rate) (import (scheme base))
                                         (begin (define rate ,rate))))))
                  (eval 'rate (environment '(rates))))
                (map get-rate '(1 2 2 3))"""
    assert subprocess.check_output([EXECUTABLE, "eval", source], cwd=tmp_path, text=True,
                                   env=alate.environment) == "(1 2 2 3)\n"


@pytest.mark.parametrize("source, status", [
    ("(guard (raised (#t #f)) (car 0))", 0), ("(car 0)", 1), ("(let)", 1), (")", 1),
    ("(raise 5)", 1), ("(car 0) 'next (exit 7)", 7),
    ("(begin (spawn-link (lambda () (car 0))) (recv))", 1)])
def test_piped_repl_continues_after_an_error_and_exits_with_1(alate, source, status):
    result = alate.run_command("repl", input=f"{source}\n'next\n", check=False)
    assert (result.returncode, result.stdout.split()[-1]) == (status, "next")


def test_piped_repl_exits_with_1_after_an_unterminated_form(alate):
    assert alate.run_command("repl", input="(display 1", check=False).returncode == 1


def test_piped_list_is_evaluated_without_a_newline(alate):
    process = alate.start_process("repl")
    process.stdin.write("(exit 7)")
    process.stdin.flush()
    wait_until(lambda: process.poll() is not None)
    assert process.returncode == 7


def test_importing_an_edited_library_again_takes_effect(cluster, tmp_path):
    def write_library(name, declarations):
        (tmp_path / f"{name}.sld").write_text(
            f"(define-library ({name}) (import (scheme base)) {declarations})")

    def import_libraries(names):
        (tmp_path / "main.scm").write_text(f"#t (import {names})")
        repl.evaluate(f'(guard (raised (#t #f)) (load "{tmp_path}/main.scm"))')

    write_library("rates", '(export rate) (include "rate.scm")')
    write_library("prices", """(export get-price state) (import (rates))
        (begin (define state (list 0)) (define (get-price size) (* size rate)))""")
    (tmp_path / "rate.scm").write_text("(define rate 2)")
    repl = cluster.start_repl()
    import_libraries("(prices) (missing)")
    import_libraries("(prices)")
    repl.evaluate("(define (report) (cons (car state) (parallel-map get-price '(10))))")
    repl.evaluate("(set-car! state 1)")
    import_libraries("(prices)")
    assert repl.evaluate("(report)") == "(1 20)"

    (tmp_path / "rate.scm").write_text("(define rate")
    import_libraries("(prices)")
    assert repl.evaluate("(report)") == "(1 20)"
    (tmp_path / "rate.scm").write_text("(define rate 3)")
    import_libraries("(rates)")
    assert repl.evaluate("(report)") == "(1 30)"
    import_libraries("(prices)")
    assert repl.evaluate("(report)") == "(0 30)"


@pytest.mark.parametrize("indentation", ["", "    "])
def test_extra_parenthesis_skips_only_the_rest_of_its_form(alate, indentation):
    lines = ["(define (f)", "  1))", "  (display 'body))", "'first", "  ", "'second)", "'third"]
    result = alate.run_client("repl", input="".join(f"{indentation}{line}\n" for line in lines),
                              check=False)
    assert result.returncode == 1
    assert result.stdout.split() == ["first", "second", "third"]
    assert result.stderr.count("skipped the input") == result.stderr.count("through line 3") == 1


def test_interrupt_at_the_end_of_a_form_spares_the_next_form(alate):
    form_count = 100
    repl = alate.start_repl()
    repl.evaluate("""(define (spin seconds)
                       (define end (+ (current-jiffy) (* seconds (jiffies-per-second))))
                       (do () ((> (current-jiffy) end))))""")
    # The evaluator polls for an interrupt after 50 ms, which is about when each form ends. A form
    # writes one error, either its own or that of the interrupt.
    for index in range(form_count):
        repl.send_input(f"(begin (spawn-link (lambda () (recv))) (spin {0.0495 + index * 1e-5})"
                        " (raise 'finished))")

    def interrupt_and_check():
        repl.process.send_signal(signal.SIGINT)
        return repl.get_errors().count("error:") >= form_count

    wait_until(interrupt_and_check, timeout=120, interval=0.02)
    assert "killed" not in repl.get_errors()


def test_unchanged_macro_follows_its_helper_wherever_that_is_defined(alate):
    def define_library(name, declarations):
        return f"(define-library ({name}) (import (scheme base)) {declarations}) (import ({name}))"

    def define_util(fee):
        return define_library("util", f"(export get-fee) (begin (define (get-fee) {fee}))")

    def define_fees(helper):
        return define_library("fees", f"""(export net) {helper}
            (begin (define-syntax net (syntax-rules () ((_ amount) (- amount (get-fee))))))""")

    steps = [(define_util(1) + define_fees("(import (util))")
              + "(define (get-prices) (list (net 100) (get-fee)))"
              + "(define model (box (lambda () (get-prices))))", "(99 1)"),
             (define_util(2), "(98 2)"),
             (define_fees("(begin (define (get-fee) 3))"), "(97 2)"),
             (define_util(4), "(97 4)"),
             (define_fees("(import (util))"), "(96 4)"),
             (define_util(5), "(95 5)")]
    repl = alate.start_repl()
    for source, expected in steps:
        assert repl.evaluate(f"{source} (await (async (lambda () ((unbox model)))))") == expected


def test_stored_procedure_follows_the_definition_of_a_reimported_name(alate):
    library = """(define-library (fees) (export fee) (import (scheme base))
                   (begin (define fee {}))) (import (fees))"""
    source = f"""{library.format(1)} (define model (box #f)) (send (self) model)
                 (set-box! model (lambda () fee))
                 {library.format(2)} ((unbox model))
                 (define fee 3) ((unbox model))"""
    assert alate.run_command("repl", input=source).stdout == "2\n3\n"


def test_repeated_definition_of_an_imported_name_survives_a_migration(cluster):
    library = """(define-library (fees) (export get-fee get-total) (import (scheme base))
                   (begin (define (get-fee) {}) (define (get-total) (+ 1000 (get-fee)))))
                 (import (fees))"""
    forms = f"""{library.format(1)} (define (get-fee) 2) (define (get-fee) 2) {library.format(3)}
                (migrate! (self) 'n1) (list (get-fee) (get-total))"""
    source = f"(await (async 'n0 (lambda () (last (map-in-order eval '({forms}))))))"
    assert cluster.evaluate(source) == "(3 1003)"

"""Native libraries, through tests/native/test_library.cpp."""

import os
import shutil
import signal
import subprocess

import pytest

from harness import IS_SANITIZED, REPOSITORY_ROOT, is_process_running, wait_until


def compile_library(source, path, *options):
    subprocess.run(["g++", "-shared", "-fPIC", "-o", path, source, *options], check=True)
    return path


@pytest.fixture(scope="module")
def library(tmp_path_factory):
    return compile_library(REPOSITORY_ROOT / "tests/native/test_library.cpp",
                           tmp_path_factory.mktemp("library") / "libtest.so")


def compile_text(alate, name, text, *options):
    source = alate.create_path(f"{name}.cpp")
    source.write_text(text)
    return compile_library(source, source.with_name(f"lib{name}.so"), *options)


def start_repl(runner, library, *options):
    repl = runner.start_repl(*options)
    repl.evaluate(f"""
        (define (bind name arguments result) (foreign-procedure "{library}" name arguments result))
        (define add (bind "add_doubles" '(double double) 'double))
        (define add-vectors (bind "add_vectors" '(f64vector f64vector int64 int32) 'double))
        (define get-process-id (bind "get_process_id" '() 'int32))
        (define hang (bind "hang" '(string) 'void))""")
    assert repl.get_errors() == ""
    return repl


@pytest.fixture
def repl(alate, library):
    return start_repl(alate, library, "--threads", 2)


def get_error_message(repl, expression):
    return repl.evaluate(
        f"(guard (raised (#t (display (error-object-message raised)))) {expression})")


def await_hung_helper(path):
    return int(wait_until(lambda: path.exists() and path.read_text()))


def test_each_type_keeps_its_value(repl):
    types = "double int32 float int64" + " double int32" * 5 + " double bool double"
    for expression, expected in [
            ("(add 1/2 3)", "3.5"),
            ("""((bind "negate_float" '(float) 'float) 0.1)""", "-0.10000000149011612"),
            ("""(map (bind "complement_int32" '(int32) 'int32) '(2147483647 -1))""",
             "(-2147483648 0)"),
            ("""((bind "complement_int64" '(int64) 'int64) (- (expt 2 63)))""", str(2**63 - 1)),
            ("""(map (bind "negate_bool" '(bool) 'bool) '(#t #f))""", "(#f #t)"),
            ("""(foreign-map (bind "append_mark" '(string) 'string) '("é" "" "b"))""",
             '("é!" #f "b!")'),
            (f"""(apply (bind "weigh_arguments" '({types}) 'double)
                        (append (iota 15 1) '(#t 17)))""",
             f"{sum(number**2 for number in range(1, 16)) + 16 + 17**2}.0"),
            ("""((foreign-procedure "libm.so.6" "cbrt" '(double) 'double) 8)""", "2.0"),
            ("(foreign-map add '(1 2 3) '(10 20))", "(11.0 22.0)"),
            ("(foreign-map add '() '())", "()"),
            ("(equal? (foreign-map add (iota 50000) (iota 50000)) (iota 50000 0. 2))", "#t")]:
        assert repl.evaluate(expression) == expected, repl.get_errors()


@pytest.mark.parametrize("delay_ms", [0, 30])
def test_writes_of_the_callee_are_visible(repl, delay_ms):
    assert repl.evaluate(f"""
        (let ((target (f64vector 1. 2.)) (source (freeze (f64vector 10. 20.))))
          (add-vectors target source 2 {delay_ms})
          (add-vectors target target 2 {delay_ms})
          (list (foreign-map add-vectors (list target target) (list source target) '(2 2) '(0 0))
                target))""") == "((96.0 192.0) #f64(64.0 128.0))", repl.get_errors()


def test_write_to_a_received_vector_changes_only_that_copy_once(repl):
    assert repl.evaluate("""
        (let ((large (make-f64vector 200000 1.)))
          (send (self) large)
          (recv (received
                 (let ((small (f64vector 1.)))
                   (foreign-map add-vectors (list small received) (list small small) '(1 1) '(0 0))
                   (map (lambda (vector) (f64vector-ref vector 0)) (list small received large))))))
        """) == "(2.0 3.0 1.0)", repl.get_errors()


def test_write_to_a_read_only_vector_raises_and_changes_nothing(repl):
    assert repl.evaluate("""
        (let ((first (f64vector 1.)) (second (freeze (f64vector 2.))))
          (guard (error ((read-only-error? error) (list first second)))
            (foreign-map add-vectors (list first second) (list first first) '(1 1) '(0 0))))
        """) == "(#f64(1.0) #f64(2.0))", repl.get_errors()


def test_bad_input_raises_an_error_that_names_it(alate, repl, library):
    truncated, text = alate.create_path("truncated.so"), alate.create_path("text.so")
    truncated.write_bytes(library.read_bytes()[:5000])
    text.write_text("not a library\n" * 10)
    for expression, expected in [
            ("""(foreign-procedure "libmissing.so" "f" '() 'void)""", "libmissing.so"),
            ("""(foreign-procedure "./missing.so" "f" '() 'void)""", "missing.so"),
            (f"""(foreign-procedure "{truncated}" "f" '() 'void)""", "truncated.so"),
            (f"""(foreign-procedure "{text}" "f" '() 'void)""", "text.so"),
            ("""(bind "missing_symbol" '() 'void)""", "missing_symbol in "),
            ("""(bind "hang" '(void) 'void)""", "an argument type"),
            ("""(bind "hang" '(long) 'void)""", "an argument type"),
            ("""(bind "hang" '() 'f64vector)""", "a result type"),
            ("(add 1)", "expected 2 arguments, but got 1"),
            ("(foreign-map add '(1))", "expected 2 arguments, but got 1"),
            ("(add 1 'two)", "argument 2 of add_doubles: expected a real number"),
            ("""((bind "complement_int32" '(int32) 'int32) (expt 2 31))""", "of 32 bits"),
            ("""((bind "negate_bool" '(bool) 'bool) 0)""", "expected a boolean"),
            ("(hang (string #\\null))", "without #\\null"),
            ("(add-vectors #(1.) #(1.) 1 0)", "f64vector"),
            ("(foreign-map (lambda (x) (add x x)) '(1))", "a result of foreign-procedure"),
            ("""((bind "fill_bytes" '(bytevector int64) 'void) (make-bytevector 3) 4)""",
             "wrote past the end"),
            ("""((bind "raise_signal" '(int32) 'void) 11)""", "ended with signal SIGSEGV"),
            ("""((bind "exit_process" '(int32) 'void) 3)""", "ended with status 3"),
            ("""((bind "throw_exception" '() 'void))""", "ended with signal SIGABRT")]:
        assert expected in get_error_message(repl, expression), expression
        assert repl.evaluate("(add 1 2)") == "3.0"


def test_library_travels_with_the_procedure(alate, cluster, library):
    copy = shutil.copy(library, alate.create_path("libcopy.so"))
    repl = start_repl(cluster, copy)
    repl.evaluate("""(define get-parent-id (bind "get_parent_id" '() 'int32))""")
    os.unlink(copy)
    assert repl.evaluate("""
        (length (delete-duplicates (map (lambda (node) (await (async node get-parent-id)))
                                        '(n0 n1 n2))))""") == "3", repl.get_errors()
    assert repl.evaluate("""
        (parallel-sum (lambda (x) (apply + (foreign-map add (list x x) (list 0 (add x 0)))))
                      (iota 300))""") == f"{3 * sum(range(300))}.0"
    repl.evaluate("(dataset-put! 'pricer add) (job-submit 'sum (lambda () (add 4 5)))")
    assert repl.evaluate("(job-result 'sum)") == "9.0", repl.get_errors()
    assert cluster.evaluate("(foreign-map (dataset-ref 'pricer) '(1) '(2))") == "(3.0)"


def test_each_procedure_keeps_the_version_that_it_read(alate, repl):
    for version in (1, 2):
        path = compile_text(alate, f"v{version}", f'extern "C" int get() {{ return {version}; }}')
        shutil.copy(path, alate.directory / "libcurrent.so")
        repl.evaluate(f"""(define get{version}
            (foreign-procedure "{alate.directory}/libcurrent.so" "get" '() 'int32))""")
    assert repl.evaluate("(list (get1) (get2) (get1))") == "(1 2 1)"


def test_libraries_do_not_share_inline_variables(alate, repl):
    for version in (1, 2):
        path = compile_text(alate, f"v{version}", f"""inline int version = {version};
                                                      extern "C" int get() {{ return version; }}""")
        repl.evaluate(f"""(define get{version} (foreign-procedure "{path}" "get" '() 'int32))""")
    assert repl.evaluate("(list (get1) (get2) (get1))") == "(1 2 1)"


def test_idle_helpers_of_many_libraries_are_bounded(alate, repl):
    content = compile_text(alate, "pid", """extern "C" int getpid();
        extern "C" int get() { return getpid(); }""").read_bytes()
    helpers = []
    for index in range(14):
        path = alate.create_path(f"lib{index}.so")
        path.write_bytes(content + bytes(index))
        helpers.append(int(repl.evaluate(f"""((foreign-procedure "{path}" "get" '() 'int32))""")))
    wait_until(lambda: sum(map(is_process_running, helpers)) <= 10, timeout=20)


def test_library_uses_its_own_symbols_that_libc_also_defines(alate, repl):
    path = compile_text(alate, "greeks", """extern "C" {
        int timezone = 5;
        double gamma(double spot) { return 2 * spot; }
        double get(double spot) { return gamma(spot) + timezone; }
        }""", "-fno-builtin")
    assert repl.evaluate(f"""((foreign-procedure "{path}" "get" '(double) 'double) 9)""") == "23.0"


def test_only_the_nodes_that_call_need_the_dependencies(alate):
    dependency = compile_text(alate, "base", "int get_base() { return 5; }",
                              "-Wl,-soname,libbase.so")
    shim = compile_text(alate, "shim",
                        'int get_base(); extern "C" int get() { return get_base(); }', dependency)
    alate.environment["LD_LIBRARY_PATH"] = str(dependency.parent)
    cluster = alate.start_cluster(1)
    del alate.environment["LD_LIBRARY_PATH"]
    repl = cluster.start_repl()
    repl.evaluate(f"""(define get (foreign-procedure "{shim}" "get" '() 'int32))""")
    assert repl.evaluate("(await (async 'n0 get))") == "5", repl.get_errors()
    assert "libbase.so" in get_error_message(repl, "(get)")


def test_fast_math_library_changes_no_other_result(alate, repl):
    path = compile_text(alate, "fast", 'extern "C" void run() {}', "-ffast-math")
    repl.evaluate(f"""((foreign-procedure "{path}" "run" '() 'void))""")
    assert repl.evaluate("(add 5e-324 5e-324)") == "1.0e-323"


def test_hung_call_blocks_only_its_process_and_a_kill_ends_it(alate, repl):
    path = alate.create_path("pid")
    repl.evaluate(f"""(define caller (spawn (lambda () (hang "{path}"))))""")
    helper = await_hung_helper(path)
    assert repl.evaluate("(collect-garbage) (add 1 2)") == "3.0"
    repl.evaluate("(kill caller)")
    wait_until(lambda: not is_process_running(helper))


def test_callers_wait_for_one_of_as_many_helpers_as_workers(alate, repl):
    assert repl.evaluate("""
        (define (call-slowly _) (add-vectors (f64vector) (f64vector) 0 5) (get-process-id))
        (<= (length (delete-duplicates (parallel-map call-slowly (iota 40)))) 2)""") == "#t"
    paths = [alate.create_path(f"pid{index}") for index in range(2)]
    for index, path in enumerate(paths):
        repl.evaluate(f"""(define caller{index} (spawn (lambda () (hang "{path}"))))""")
        await_hung_helper(path)
    assert repl.evaluate("""
        (define parent (self))
        (define (start-waiter) (spawn (lambda () (send parent (add 1 2)))))
        (define waiters (list (start-waiter) (start-waiter)))
        (recv (sum sum) (after 0.1 'waiting))""") == "waiting"
    assert repl.evaluate("(kill (car waiters)) (kill caller0) (recv (sum sum))") == "3.0"


def test_migration_repeats_the_call_at_the_destination(alate, cluster, library):
    repl, path = start_repl(cluster, library), alate.create_path("pid")
    repl.evaluate(f"""(define caller (spawn 'n0 (lambda () (hang "{path}"))))""")
    helper = await_hung_helper(path)
    path.unlink()
    repl.evaluate("(migrate! caller 'n1)")
    assert await_hung_helper(path) != helper
    wait_until(lambda: not is_process_running(helper))


def test_helper_ends_with_its_killed_node(alate, repl):
    path = alate.create_path("pid")
    repl.send_input(f"""(hang "{path}")""")
    helper = await_hung_helper(path)
    repl.process.send_signal(signal.SIGKILL)
    wait_until(lambda: not is_process_running(helper))


def test_leak_raises_a_limit_error_and_harms_no_other_client(alate, library):
    # With AddressSanitizer, a helper takes 180 MB before its first call.
    cluster = alate.start_cluster(1, "--max-memory", "1600M" if IS_SANITIZED else "400M")
    leaker, other = (start_repl(cluster, library) for _ in range(2))
    get_helper_id = "(await (async 'n0 get-process-id))"
    assert int(leaker.evaluate(get_helper_id)) != int(other.evaluate(get_helper_id))
    assert leaker.evaluate("""
        (define leak (bind "leak_megabytes" '(int32) 'void))
        (guard (error ((limit-error? error) 'stopped)) (await (async 'n0 (lambda () (leak 4000)))))
        """) == "stopped", leaker.get_errors()
    for repl in (leaker, other):
        assert repl.evaluate("(await (async 'n0 (lambda () (add 1 2))))") == "3.0"


def test_fresh_helpers_keep_no_state(alate, library):
    alate.environment["ALATE_HELPERS"] = "fresh"
    assert start_repl(alate, library).evaluate("""
        (let ((count-calls (bind "count_calls" '() 'int32)))
          (list (count-calls) (count-calls) (count-calls)))""") == "(1 1 1)"

"""Compares vectorized loops with the interpreter, and checks which loops are vectorized."""

import os
import random
import re

import pytest

from harness import IS_SANITIZED
from random_loops import generate_loop_program

SEED_COUNT = int(os.environ.get("ALATE_RANDOM_PROGRAM_COUNT", 24))
INTERPRETER = {"ALATE_NATIVE": "off"}
EAGER = {"ALATE_NATIVE": "eager", "ALATE_LOOPS": "eager"}
EAGER_NESTS = {**EAGER, "ALATE_LOOPS": "eager-nests"}
MODES = [
    {"ALATE_LOOPS": "off"},
    {},
    {"ALATE_LOOPS": "eager"},
    EAGER,
    {**EAGER, "ALATE_LOOP_ISA": "avx2"},
    {**EAGER, "ALATE_LOOP_ISA": "baseline"},
    {**EAGER, "ALATE_LOOP_EXECUTOR": "interpreter"},
    EAGER_NESTS,
    {"ALATE_LOOPS": "eager-nests", "ALATE_LOOP_ISA": "avx2"},
]


def run_source(alate, source, mode, *options):
    path = alate.create_path("program.scm")
    path.write_text(source)
    alate.environment.update({"ALATE_NATIVE": "on", "ALATE_LOOPS": "on", "ALATE_LOOP_ISA": "",
                              "ALATE_LOOP_EXECUTOR": "", "ALATE_LOOP_LOG": "decisions", **mode})
    return alate.run_command("run", *options, path, timeout=1200 if IS_SANITIZED else 500)


# Odd seeds mostly generate fallback forms. Further even ones give SEED_COUNT programs without them.
# ThreadSanitizer slows the interpreter of loops 45 times, so that one seed takes about 800 s.
@pytest.mark.slow
@pytest.mark.timeout(2400 if IS_SANITIZED else 600)
@pytest.mark.parametrize("seed", [*range(SEED_COUNT),
                                  *range(SEED_COUNT, 0 if IS_SANITIZED else 2 * SEED_COUNT, 2)])
def test_random_loops_print_the_same_in_every_mode(alate, seed):
    source = generate_loop_program(seed)
    expected = run_source(alate, source, INTERPRETER).stdout.splitlines()
    assert 0 < sum("(error" in line for line in expected) < len(expected) / 2
    for mode in MODES:
        result = run_source(alate, source, mode)
        assert result.stdout.splitlines() == expected, mode
        if mode == EAGER:
            vectorized_loops = {line.split(":")[0] for line in result.stderr.splitlines()
                                if line.startswith("loop in lambda") and ": vectorized" in line}
            assert len(vectorized_loops) >= 20
        if mode == EAGER_NESTS:
            assert len(re.findall(r": nest with [1-9]", result.stderr)) >= 10


DEFINITIONS = """
(define xs (f64vector-tabulate inexact 300))
(define ys (make-f64vector 300 1.0))
(define generator (make-rng 1))
(define total 0.0)
"""
# Each computes an address, and accesses the element of the iteration.
LOAD = "iteration add shift_left add load_consecutive"
STORE = "shift_left add store_consecutive"


def compile_kernel(alate, body, prelude=DEFINITIONS):
    """Returns the decision on the first loop in `body`, and the text of each of its programs."""
    source = f"{prelude} (define (kernel rate) {body}) (write (list (kernel 0.5) total ys))"
    result = run_source(alate, source, {**EAGER, "ALATE_LOOP_LOG": "programs"})
    assert result.stdout == run_source(alate, source, INTERPRETER).stdout
    record = re.split(r"loop in kernel at line \d+: ", result.stderr)[1].split("\nloop in ")[0]
    decision, *sections = re.split(r"\n\[(\w+)\]\n", record)
    return decision.strip(), dict(zip(sections[::2], sections[1::2]))


def list_operations(program):
    """The opcodes that run for each iteration."""
    lines = re.split(r"^body\n(?=.)|^  loop\n", program, maxsplit=1, flags=re.M)[-1].splitlines()
    return " ".join(line.split(" = ")[-1].split()[0] for line in lines if line)


@pytest.mark.parametrize("body, stages, operations", [
    pytest.param("(do ((i 0 (+ i 1))) ((= i 300))"
                 " (f64vector-set! ys i (* (exp rate) (f64vector-ref xs i))))", "setup body",
                 f"{LOAD} float_multiply {STORE}",
                 id="invariants and bounds checks are hoisted"),
    pytest.param("(f64vector-map (lambda (x) (if (< x 9.0) (* x rate) x)) xs)", "setup body",
                 f"{LOAD} float_less float_multiply select {STORE}",
                 id="a branch becomes a select"),
    pytest.param("(f64vector-map (lambda (x) (apply - (map (lambda (y) (* x y)) (list rate x))))"
                 " xs)", "setup body",
                 f"{LOAD} float_multiply float_multiply float_subtract {STORE}",
                 id="closures and short lists are not allocated"),
    pytest.param("(f64vector-map (lambda (x) (do ((j 0 (+ j 1)) (y x (* y rate))) ((= j 40) y)))"
                 " xs)", "setup body",
                 f"{LOAD} loop phi phi phi add equal xor add fits_fixnum check"
                 f" float_multiply end_loop {STORE} store_consecutive",
                 id="a uniform inner loop has no mask"),
    pytest.param("(f64vector-map (lambda (x) (do ((y (+ x 9.0) (* y rate))) ((< y 1.0) y))) xs)",
                 "setup body",
                 f"{LOAD} float_add loop phi phi phi phi phi add float_less xor and"
                 f" float_multiply select select end_loop {STORE} store_consecutive",
                 id="a divergent inner loop keeps each lane's result"),
    pytest.param("(f64vector-for-each (lambda (x) (set! total (+ total (exp x)))) xs)",
                 "setup body", f"{LOAD} exp reduce",
                 id="a sum is reduced in the body"),
    pytest.param("(do ((i 1 (+ i 1))) ((= i 300))"
                 " (f64vector-set! ys i (* (f64vector-ref ys (- i 1)) (cos i))))",
                 "setup body tail", "iteration add add integer_to_float cos"
                 " store_consecutive store_consecutive",
                 id="a recurrence through memory is in the tail"),
    pytest.param("(do ((i 0 (+ i 1)) (t 0.0 (+ t rate))) ((= i 300))"
                 " (f64vector-set! ys i (exp t)))",
                 "setup head body", f"iteration load_consecutive add exp {STORE}",
                 id="a cheap recurrence is in the head"),
])
def test_passes_give_the_expected_body(alate, body, stages, operations):
    decision, programs = compile_kernel(alate, body)
    assert " ".join(programs) == stages, decision
    assert list_operations(programs["body"]) == operations


@pytest.mark.parametrize("body", [
    "(vector-tabulate (lambda (i) (vector-tabulate (lambda (j) (* i j rate)) 40)) 99)",
    "(map (lambda (i) (mean (map (lambda (j) (* j rate)) (iota (+ i 40))))) (iota 99))",
    "(map (lambda (i) (do ((j 0 (+ j 1)) (grid (f64vector-copy xs)"
    " (f64vector-map (lambda (x) (* x i rate)) grid))) ((= j 40) (mean grid)))) (iota 99))",
    "(map (lambda (i) (f64vector-fill! ys rate) (do ((j 1 (+ j 1))) ((= j 200) (mean ys))"
    " (f64vector-set! ys j (+ i (f64vector-ref ys (- j 1)))))) (iota 99))",
])
def test_outer_loop_is_vectorized(alate, body):
    decision, programs = compile_kernel(alate, body)
    assert decision.startswith("vectorized")
    assert "end_loop" in programs["body"]


@pytest.mark.parametrize("expression, has_lane_calls", [
    ("(if (number? (list x)) 0.0 x)", False),
    ("(let ((hit (and (> x 9.0) (cons x rate)))) (if hit (car hit) 0.0))", False),
    ("(guard (error (#t 0.0)) (sqrt x))", False),
    ("(call/cc (lambda (return) (do ((j 0 (+ j 1))) (#f) (when (> j x) (return j)))))", False),
    ("(let sum ((j 0)) (if (= j 50) x (+ (* j x) (* rate (sum (+ j 1))))))", False),
    ("(rng-integer! generator 9)", False),
    ("(let ((i (quotient (exact x) 2))) (variance (f64vector-copy xs i (+ i 20))))", False),
    ("(log (+ x 1.0) 2)", False),
    ("(last (fold (lambda (y path) (cons (* y (car path)) path)) (list x) (iota 40 rate)))", False),
    ("(mean (last (map (lambda (y) (iota 9 x y)) (iota 40 rate))))", False),
    ("(apply + (append-map (lambda (y) (list x y)) (iota 20 rate)))", False),
    ("(standard-deviation (take-right (iota 40 x) 9))", False),
    ("(let sum ((j (exact x))) (if (= j 0) rate (+ (remainder j 3) (sum (quotient j 3)))))", False),
    ("(interpolate '(0 9 300) '(1 3 2) x)", False),
    ("(interpolate '(0 9 300) (list x 3 2) x 'cubic)", True),
    ("(find-root (lambda (y) (- (* y y) x 1.0)) 0.0 20.0)", True),
    ("(quantile (list x rate 3.0) 0.25)", True),
    ("(car (matrix-multiply '((2.0 1.0) (1.0 3.0)) (list x rate)))", True),
    ("(car (sort (list x rate 3.0) (lambda (a b) (< (abs a) (abs b)))))", True),
    ("(let count ((n 30)) (if (< n 1) x (+ (count (- n 1)) (count (- n 20)))))", True),
    ("(let ((rows (vector-tabulate (lambda (j) (make-vector 2 j)) 40)))"
     " (vector-for-each (lambda (row) (vector-set! row 1 x)) rows)"
     " (vector-ref (vector-ref rows 7) 1))", True),
])
def test_operation_leaves_its_loop_vectorized(alate, expression, has_lane_calls):
    decision, programs = compile_kernel(alate, f"(f64vector-map (lambda (x) {expression}) xs)")
    assert decision.startswith("vectorized")
    assert ("call" in list_operations(programs["body"]).split()) == has_lane_calls


@pytest.mark.parametrize("expression", [
    "(apply + (map (lambda (rate) (* rate x)) rates))",
    "(fold + 0 (apply append (map (lambda (rate) (list rate (* rate x))) rates)))",
    "(fold + 0 (append-map (lambda (rate) (list rate (* rate x))) rates))",
])
def test_map_over_a_short_existing_list_runs_in_batches(alate, expression):
    source = DEFINITIONS + f"""
      (define (kernel rates) (f64vector-map (lambda (x) {expression}) xs))
      (write (kernel '(0.1 0.2 0.3)))"""
    decisions = re.findall(r"loop in kernel at line \d+: (vectorized|scalar)",
                           run_source(alate, source, EAGER).stderr)
    assert set(decisions) == {"vectorized"}
    assert_same_as_interpreter(alate, source + """
      (for-each (lambda (rates) (write (guard (error (#t 'error)) (kernel rates))))
                '((0.5 0.25) () (0.1 0.2 0.3 0.4) (0.1 2 0.3) (0.1 rate 0.3) (0.1 0.2 0.3 . 0.4)
                  0.1 (0.4 0.5 0.6)))""")


@pytest.mark.parametrize("change", [
    "'none",
    "(set-cdr! (list-ref (vector-ref curves 150) 2) 7.0)",
    "(set-car! (list-ref (vector-ref curves 150) 2) 'tenor)",
    "(vector-set! curves 9 (map (lambda (tenor) (cons tenor tenor)) (iota 60 0.05 0.05)))",
    "(vector-set! expiries 190 9.0)",
    "(set! expiries (vector-tabulate (lambda (index) (* 0.01 index)) 200))",
])
def test_cached_search_of_each_lanes_list_sees_changes(alate, change):
    assert_same_as_interpreter(alate, f"""
        (define curves
          (vector-tabulate (lambda (day) (map (lambda (tenor) (cons tenor (sin (+ day tenor))))
                                              '(0.5 1.0 1.5 2.0)))
                           200))
        (define expiries (vector-tabulate (lambda (index) (* 0.5 (+ 1 (remainder index 4)))) 200))
        (define (sum-rates curve)
          (do ((index 0 (+ index 1))
               (total 0.0 (let ((expiry (vector-ref expiries index)))
                            (+ (* 0.9 total)
                               (cdr (find (lambda (point) (>= (car point) expiry)) curve))))))
              ((= index 200) total)))
        (write (vector-map sum-rates curves))
        {change}
        (write (guard (error (#t 'error)) (vector-map sum-rates curves)))""")


@pytest.mark.parametrize("statement", [
    "(f64vector-set! ys i (+ (median ys) i))",
    "(f64vector-set! ys i (interpolate xs ys (* rate i)))",
    "(f64vector-set! ys i (call-deeply 40 (lambda () (+ 1.0 (f64vector-ref ys (- i 1))))))",
    "(set! total (+ 1.0 (call-deeply 40 (lambda () total))))",
    "(call-deeply 40 (lambda () (when (> i 99) (set! total (+ total i)))))",
    "(set! total (+ total (call-deeply 40 (lambda () (if (> i 99) (rng-normal! generator) 0)))))",
    "(begin (set-car! (cdr cell) (* rate i)) (set! total (+ total (variance cell))))",
    "(set! total (+ total (let loop () (if (< total 200) (gcd i 1) (loop)))))",
])
def test_lane_call_sees_earlier_stores_and_repeats_no_effect(alate, statement):
    assert_same_as_interpreter(alate, DEFINITIONS + f"""
        (define (call-deeply depth thunk)
          (if (= depth 0) (thunk) (car (map (lambda (n) (call-deeply n thunk))
            (list (- depth 1))))))
        (define (kernel rate cell)
          (do ((i 1 (+ i 1))) ((or (= i 300) (= total 200))) {statement}))
        (kernel 0.5 (list 1.0 2.0 3.0))
        (write (list total ys))""")


ROW_DEFINITIONS = """
    (define generators (vector-tabulate (lambda (i) (make-rng 1 i)) 100))
    (define rows (vector-tabulate (lambda (i) (make-f64vector 3 1.0)) 100))
    (define walkers (vector-tabulate (lambda (i) (let ((x 1.0)) (lambda (y) (set! x (+ x y)) x)))
                                     100))"""
INNER_STORES = [
    "(let ((row (vector-ref rows i))) (f64vector-set! row j (* rate i (f64vector-ref row 0))))",
    "(f64vector-set! ys (+ (* i 3) j) (+ rate (f64vector-ref ys (+ (* i 3) (modulo (+ j 2) 3)))))",
    "((vector-ref walkers i) (* rate i j))",
    "(rng-normal! (vector-ref generators i))",
]


def format_nested_loops(statement):
    return f"(do ((i 0 (+ i 1))) ((= i 100)) (do ((j 0 (+ j 1))) ((= j count)) {statement}))"


@pytest.mark.parametrize("statement", INNER_STORES)
def test_inner_loop_stores_into_the_objects_of_its_iteration(alate, statement):
    prelude = DEFINITIONS + ROW_DEFINITIONS + "(define count 3)"
    _, programs = compile_kernel(alate, format_nested_loops(statement), prelude)
    assert "store_owned" in programs["body"]


@pytest.mark.parametrize("statement", INNER_STORES)
def test_claimed_stores_are_undone_after_aliasing_or_an_error(alate, statement):
    failing_statement = f"(begin {statement} (f64vector-ref xs (* i j 2)))"
    assert_same_as_interpreter(alate, DEFINITIONS + ROW_DEFINITIONS + f"""
        (vector-set! rows 41 (vector-ref rows 38))
        (vector-set! walkers 41 (vector-ref walkers 38))
        (vector-set! generators 41 (vector-ref generators 38))
        (define (kernel rate count) {format_nested_loops(failing_statement)})
        (guard (error (#t (display "failed"))) (kernel 0.5 3))
        (write (list rows ys (vector-map (lambda (walk) (walk 0.0)) walkers)
                     (vector-map rng-uniform! generators)))""")


def test_recurrence_sees_a_claimed_store(alate):
    assert_same_as_interpreter(alate, ROW_DEFINITIONS + """
        (define (kernel count)
          (do ((i 0 (+ i 1))
               (sum 1.0 (let ((row (vector-ref rows i)))
                          (do ((j 0 (+ j 1))) ((= j count)) (f64vector-set! row j (sin sum)))
                          (+ sum (f64vector-ref row 0)))))
              ((= i 100) sum)))
        (write (list (kernel 3) rows))""")


@pytest.mark.parametrize("statement", [
    "(hash-table-update!/default table (modulo i 7) (lambda (sum) (+ sum x)) 0.0)",
    "(hash-table-set! table i (+ x (hash-table-ref/default table (- i 1) 0.0)))",
    "(hash-table-update! table (even? i) (lambda (items) (cons x items)) list)",
])
def test_tail_updates_a_hash_table_and_undoes_a_failed_iteration(alate, statement):
    # The second store fails in the last iteration, after the first one.
    body = f"""(do ((i 0 (+ i 1))) ((= i 300))
      (let ((x (sin (* rate i))))
        {statement}
        (hash-table-update! table 'count (lambda (count) (f64vector-ref xs count) (+ count 2)))))"""
    prelude = DEFINITIONS + "(define table (alist->hash-table '((count . 0))))"
    assert "call" in compile_kernel(alate, body.replace("300", "99"), prelude)[1]["tail"]
    assert_same_as_interpreter(alate, f"""{prelude} (define (kernel rate) {body})
        (guard (error (#t (write (hash-table->alist table)))) (kernel 0.5))""")


def list_edge_elements(tag):
    """Numbers near the limits of the element type, of which some are outside them."""
    if tag == "f32":
        return ["0.0", "-0.0", "1e-40", "1.1754943e-38", "1.7014118e38", "3.5e38", "+inf.0",
                "+nan.0", "16777217", "16777219.0", "-16777215.5", "1/3", "'none"]
    bit_count = int(tag[1:]) - (tag[0] == "s")
    return [*(sign * limit + offset for sign in (1, -1) for limit in (0, 2**bit_count, 2**62)
              for offset in (-1, 0)), "1.0", "1/2"]


@pytest.mark.parametrize("tag", ["u8", "s8", "u16", "s16", "u32", "s32", "u64", "s64", "f32"])
def test_numeric_vector_access_is_inlined(alate, tag):
    numbers = " ".join(map(str, list_edge_elements(tag)))
    source = """
        (define elements (make-@vector 99 1))
        (define (kernel count)
          (vector-tabulate (lambda (i) (+ (@vector-ref elements i) (@vector-length elements)))
                           count))
        (define (store-numbers number count)
          (do ((i 1 (+ i 1)) (sums '() (cons (kernel 20) sums))) ((= i count) sums)
            (@vector-set! elements i
                          (if (= (modulo i 17) 9) number (@vector-ref elements (- i 1))))))
        (define (try thunk) (write (guard (error (#t (error-object-message error))) (thunk))))
        (for-each (lambda (number)
                    (try (lambda () (store-numbers number 100)))
                    (try (lambda () (store-numbers number 101)))
                    (try (lambda () (store-numbers number 99)))
                    (try (lambda () (kernel 99)))
                    (try (lambda () (kernel 100)))
                    (write elements))""".replace("@", tag) + f" (list 5 {numbers}))"
    assert_same_as_interpreter(alate, source)
    decision, programs = compile_kernel(
        alate, f"(f64vector-tabulate (lambda (i) (* rate ({tag}vector-ref elements i))) 300)",
        DEFINITIONS + f"(define elements (vector->{tag}vector (vector-tabulate"
        " (lambda (i) (+ 1 (modulo i 99))) 300)))")
    assert decision.startswith("vectorized")
    assert "call" not in list_operations(programs["body"]).split()


@pytest.mark.parametrize("update", ["(if (< (f64vector-ref xs i) 99.0) (+ sum step) sum)",
                                    "(+ (if (odd? i) step 1) sum)"])
def test_sum_of_integers_needs_only_a_body_and_may_overflow(alate, update):
    loop = f"(do ((i 0 (+ i 1)) (sum first {update})) ((= i 300) sum))"
    _, programs = compile_kernel(alate, f"(let ((first (exact total)) (step 3)) {loop})")
    assert list(programs) == ["setup", "body"]
    assert_same_as_interpreter(alate, DEFINITIONS + f"""
        (define (kernel first step) {loop})
        (do ((bits 0 (+ bits 1))) ((= bits 64))
          (write (list (kernel 0 (expt 2 bits)) (kernel (- 5 (expt 2 bits)) -3)
                       (kernel (- (expt 2 62) (expt 2 bits)) 3))))""")


def test_sum_in_an_assigned_variable_needs_only_a_body(alate):
    _, programs = compile_kernel(alate, """
        (let ((sum 0.0))
          (do ((i 0 (+ i 1))) ((= i 300) (set! total sum))
            (set! sum (+ sum (* rate (f64vector-ref xs i))))))""")
    assert list(programs) == ["setup", "body"]


def test_lookup_of_a_uniform_key_is_cached(alate):
    rows = " ".join(f"((2 . {row}.5) (0 . {row}.25) (1 . -{row}.0))" for row in range(200))
    _, programs = compile_kernel(alate, f"""
        (map (lambda (quotes) (fold (lambda (key sum) (+ (* rate sum) (cdr (assv key quotes))))
                                    0.0 '(1 2 2 0 1 0 2 1 1 2)))
             '({rows}))""")
    assert "call_cached" in programs["body"]


def test_nest_calls_builtins_and_procedures_that_it_cannot_inline(alate):
    decision, _ = compile_nest(alate, """
        (define table (make-hash-table))
        (define (count n) (if (< n 1) 1 (+ (count (- n 1)) (count (- n 20)))))
        (do ((i 0 (+ i 1))) ((= i 40) (hash-table->alist table))
          (hash-table-set! table (gcd i 6) (sin (variance ys)))
          (do ((j 0 (+ j 1)) (n (count (+ 30 (modulo i 3))))) ((= j 99))
            (f64vector-set! ys j (* j n rate (hash-table-ref/default table 2 1.0)))))""")
    assert decision.startswith("nest with 1 vectorized inner loops")


def test_outer_loop_with_a_storing_inner_loop_is_a_nest(alate):
    body = ("(do ((i 0 (+ i 1))) ((= i 99)) (do ((j 0 (+ j 1))) ((= j 40))"
            " (f64vector-set! ys j (+ (f64vector-ref ys j) (rng-normal! generator)))))")
    decision, _ = compile_nest(alate, body)
    assert decision.startswith("nest with 1 vectorized inner loops")


def test_sliding_window_needs_no_gather(alate):
    _, programs = compile_kernel(
        alate, "(f64vector-tabulate (lambda (t) (do ((i t (+ i 1))"
        " (sum 0.0 (+ sum (f64vector-ref xs i)))) ((= i (+ t 40)) sum))) 200)")
    loads = [name for name in list_operations(programs["body"]).split() if name.startswith("load")]
    assert loads == ["load_consecutive"]


def compile_nest(alate, body):
    """Returns the decision on the first nest in `body`, and the opcodes of its innermost loop."""
    source = f"{DEFINITIONS} (define (kernel rate) {body}) (write (list (kernel 0.5) ys))"
    result = run_source(alate, source, {**EAGER_NESTS, "ALATE_LOOP_LOG": "programs"})
    assert result.stdout == run_source(alate, source, INTERPRETER).stdout
    record = re.split(r"loop in kernel at line \d+: ", result.stderr)[1]
    decision, *sections = re.split(r"\nb\d+: loop (\d+),.*", record.split("\n[")[0])
    innermost = max(sections[::2], key=int)
    return decision, list_operations("".join(
        block for loop, block in zip(sections[::2], sections[1::2]) if loop == innermost))


@pytest.mark.parametrize("expression", [
    "(if (< x y) (- y 1.0) (+ y 0.5))", "(if (>= x y) (- y) x)", "(if (= x 1.0) 0.5 y)",
    "(cond ((< x 0.0) (+ y x)) ((<= x 0.5) 0) (else (* 0.5 y)))",
    "(if (< x 0.0) (+ count count) count)",
])
def test_nest_selects_instead_of_branching(alate, expression):
    source = f"""
        (define (kernel xs count)
          (do ((pass 0 (+ pass 1))) ((= pass 3))
            (do ((i 0 (+ i 1)) (y 0.0 (let ((x (f64vector-ref xs i))) (inexact {expression}))))
                ((= i 99) (f64vector-set! xs pass y)))))
        (for-each (lambda (special count)
                    (let ((xs (f64vector-tabulate (lambda (i) (round (* 1.5 (sin i)))) 99)))
                      (f64vector-set! xs 97 special)
                      (kernel xs count)
                      (write xs)))
                  '(1.0 +nan.0 -0.0 +inf.0 -1.0)
                  '(1 2 3 4611686018427387903 4611686018427387903))"""
    assert_same_as_interpreter(alate, source)
    log = run_source(alate, source, {**EAGER_NESTS, "ALATE_LOOP_LOG": "programs"}).stderr
    assert re.search(r"= select .* \((not )?float_", log)


def get_kernel_nest(alate, source):
    """Returns the program of the first nest of `kernel`."""
    assert_same_as_interpreter(alate, source)
    log = run_source(alate, source, {**EAGER_NESTS, "ALATE_LOOP_LOG": "programs"}).stderr
    return re.split(r"loop in kernel at line \d+: nest", log)[1].split("\nloop in ")[0]


def test_nest_forwards_along_a_variable_stride(alate):
    program = get_kernel_nest(alate, """
        (define (kernel xs stride)
          (do ((k 20 (- k 1))) ((< k 0) (write xs))
            (let ((offset (+ 70 (* k stride))))
              (f64vector-set! xs offset (+ 1.0 (* 0.5 (f64vector-ref xs (+ offset stride))))))))
        (for-each (lambda (stride) (kernel (f64vector-tabulate sin 140) stride)) '(3 1 0 -3))""")
    assert re.search(r"= select u\d+ u\d+ 1 \(equal ", program)


@pytest.mark.parametrize("kind", ["vector", "f64vector"])
def test_nest_forwards_a_stored_float_only_if_the_load_agrees(alate, kind):
    program = get_kernel_nest(alate, """
        (define (kernel xs ys)
          (do ((i 1 (+ i 1))) ((= i 60) (write (list xs ys)))
            (@-set! xs i (* -0.5 (@-ref xs (- i 1))))
            (@-set! ys i (- (@-ref xs i)))))
        (for-each (lambda (first)
                    (kernel (make-@ 60 first) (make-@ 60 0.0))
                    (let ((xs (make-@ 60 first))) (kernel xs xs)))
                  '(1.5 0.0 -0.0 +nan.0 1e-30 3))""".replace("@", kind))
    assert re.search(r"= select u\d+ u\d+ 1 \(equal ", program)


def test_nest_has_inline_code_for_short_vectors(alate):
    program = get_kernel_nest(alate, """
        (define (kernel weights)
          (do ((i 0 (+ i 1))
               (state (make-f64vector (vector-length weights) 0.25)
                      (make-f64vector (vector-length weights)
                                      (+ (mean state) (dot-product weights state)))))
              ((= i 40) state)))
        (for-each (lambda (weights) (write (guard (error (#t 'error)) (kernel weights))))
                  (list (vector-tabulate sin 11) (vector-tabulate cos 11) (make-vector 11 1e300)
                        (make-vector 11 1/3) (make-vector 11 'none) (vector 0.5 0.25) (vector)))""")
    assert "call" not in program.split()


def test_nest_draws_integers(alate):
    source = DEFINITIONS + """
        (define (kernel bound)
          (do ((i 0 (+ i 1))) ((= i 300) (write ys))
            (f64vector-set! ys (modulo (rng-integer! generator (- bound i)) 300) (* 0.5 i))))
        (for-each (lambda (bound) (guard (error (#t (write 'error))) (kernel bound)))
                  '(1000 4611686018427387903 4611686018427388000 200 1000.0))"""
    assert_same_as_interpreter(alate, source)
    assert re.search(r"in kernel at line \d+: nest", run_source(alate, source, EAGER_NESTS).stderr)


def test_nest_hoists_checks_and_keeps_objects_virtual(alate):
    decision, operations = compile_nest(alate, """
        (do ((i 0 (+ i 1))) ((= i 9))
          (let ((cell (list 1.0)))
            (let loop ((j 1))
              (when (< j 40)
                (f64vector-set! ys j (car cell))
                (do ((k 0 (+ k 1))) ((= k j))
                  (set-car! cell (* (exp (- rate)) (+ (car cell) (f64vector-ref ys k)))))
                (loop (+ j 1))))))""")
    assert decision.startswith("nest with 1 vectorized inner loops")
    scalar_iteration = operations.replace("phi ", "").split(" subtract if ")[0]
    assert scalar_iteration == "if check load float_add float_multiply add add"


@pytest.mark.parametrize("body, reason", [
    ("(f64vector-for-each (lambda (x) (gensym)) xs)", "calls gensym"),
    ("(do ((i 0 (+ i 1)) (pair '(1.0) (cons (+ (car pair) rate) pair))) ((= i 99) pair))",
     "reads an object that the previous iteration allocated"),
])
def test_scalar_loop_has_a_reason(alate, body, reason):
    assert compile_kernel(alate, body)[0] == f"scalar: it {reason}"


def assert_same_as_interpreter(alate, source, *options):
    expected = run_source(alate, source, INTERPRETER, *options).stdout
    assert run_source(alate, source, {}, *options).stdout == expected
    assert run_source(alate, source, EAGER_NESTS, *options).stdout == expected
    result = run_source(alate, source, EAGER, *options)
    assert result.stdout == expected
    return result


def test_nest_exit_rebuilds_inlined_frames(alate):
    source = DEFINITIONS + """
      (define (scale! index cell)
        (f64vector-set! ys (modulo index 300) (unbox cell))
        (+ 1.0 (f64vector-ref xs index)))
      (define (sweep! start)
        (let ((cell (box 0.0)))
          (do ((j start (+ j 1))) ((= j (+ start 50)) (unbox cell))
            (set-box! cell (scale! j cell)))))
      (with-exception-handler
        (lambda (error) (write (list total ys)) (raise error))
        (lambda () (do ((i 0 (+ i 1))) (#f) (set! total (+ total (sweep! i))))))"""
    path = alate.create_path("program.scm")
    path.write_text(source)
    outputs = []
    for mode in [INTERPRETER, EAGER_NESTS]:
        alate.environment.update(mode)
        result = alate.run_command("run", path, check=False)
        outputs.append((result.stdout, result.stderr))
    assert "index 300 is outside" in outputs[0][1] and "sweep!" in outputs[0][1]
    assert outputs[1] == outputs[0]


def test_nest_is_preempted_and_collected_in_an_inner_loop(alate):
    result = run_source(alate, """
        (define (spin count)
          (do ((j 0 (+ j 1)) (v (make-f64vector 200) (make-f64vector 200 0.5))) ((= j count) v)))
        (define parent (self))
        (define (work) (for-each spin '(9 9 9 9 -1)))
        (define worker (spawn (lambda () (send parent 'started) (work))))
        (recv ('started #t))
        (for-each spin '(9 9 9 9 200000))
        (write (and (process-info worker) #t))""", EAGER_NESTS, "--threads", 1)
    assert result.stdout == "#t"
    assert re.search(r"loop in work .*: nest with", result.stderr)


def test_nest_serves_redefinitions_that_differ_in_literals(alate):
    source = DEFINITIONS + """
        (define (kernel)
          (do ((i 0 (+ i 1)) (v xs (f64vector-map (lambda (x) (adjust x)) v)))
              ((= i 5) (mean v))))""" + "".join(
        f"(define (adjust x) (+ x {index}.5)) (write (kernel)) (newline)" for index in range(20))
    result = run_source(alate, source, EAGER_NESTS)
    assert result.stdout.split() == [str(152.0 + 5 * index) for index in range(20)]
    assert 1 < len(re.findall(r"loop in kernel .*: nest with 1", result.stderr)) < 5


def test_boxed_floats_are_stored_among_immediate_ones(alate):
    assert_same_as_interpreter(alate, """
      (define (scale grid factor) (vector-map (lambda (x) (* factor x)) grid))
      (do ((step 0 (+ step 1))
           (grid (vector-tabulate (lambda (i) (if (< i 5) 0.0 (expt 2.0 (- i 150)))) 300)
                 (scale grid (if (< step 10) -0.5 3.0))))
          ((= step 20))
        (write grid))""")


def test_redefinition_takes_effect_at_once(alate):
    bodies = [f"(* x {index}.5)" for index in range(40)] + ["(+ x 1.5)", "(* x 2)", "(exp (- x))"]
    source = "(define (kernel) (mean (f64vector-map (lambda (x) (adjust x)) xs)))" + "".join(
        f"(define (adjust x) {body}) (write (kernel)) (newline)" for body in bodies)
    result = assert_same_as_interpreter(alate, DEFINITIONS + source)
    assert len(set(result.stdout.splitlines())) == len(bodies)
    # The definitions that differ only in a float share one compiled loop.
    assert 1 < len(re.findall(r"loop in kernel .*: vectorized", result.stderr)) < 10


def test_background_compilation_keeps_redefined_code_alive(alate):
    source = """
        (define (kernel offset)
          (do ((i 0 (+ i 1)) (sum 0.0 (+ sum (adjust (+ offset (* 0.001 i)))))) ((= i 20000) sum)))
        """ + "".join(f"""
        (define (adjust x) (+ {index} (exp (- x))))
        (write (parallel-map kernel (iota 8)))""" for index in range(40))
    expected = run_source(alate, source, {"ALATE_LOOPS": "off"}).stdout
    result = run_source(alate, source, {"ALATE_COLLECTOR": "stress"}, "--threads", 4)
    assert result.stdout == expected
    assert re.search(r"loop in kernel .*: vectorized", result.stderr)


def test_retyped_procedure_shares_compiled_loops(alate):
    source = "".join(f"""
        (define (kernel)
          (let ((scale (lambda (x) (* x {index}.5))))
            (map (lambda (x) (let ((y (scale (scale x)))) (lambda () (+ y {index}.25))))
                 (iota 99))))
        (write (mean (map (lambda (thunk) (thunk)) (kernel))))
        (newline)""" for index in range(30))
    result = assert_same_as_interpreter(alate, source)
    assert len(set(result.stdout.splitlines())) == 30
    assert 1 < len(re.findall(r"loop in kernel .*: vectorized", result.stderr)) < 10


def test_stores_respect_read_only_and_copy_on_write_data(alate):
    result = assert_same_as_interpreter(alate, """
        (define (double! v)
          (do ((i 0 (+ i 1))) ((= i (f64vector-length v)) (mean v))
            (f64vector-set! v i (* 2.0 (f64vector-ref v i)))))
        (define data (make-f64vector 400000 1.0))
        (write (double! data))
        (define parent (self))
        (send (spawn (lambda () (recv (copy (send parent (double! copy)))))) data)
        (write (list (recv (result result))))
        (write (double! data))
        (define shared (box data))
        (await (async (lambda () (unbox shared) #t)))
        (write (guard (error ((read-only-error? error) 'read-only)) (double! (unbox shared))))
        (write (mean (unbox shared)))""")
    assert result.stdout == "2.0(4.0)4.0read-only4.0"


def test_loops_see_and_update_shared_cells(alate):
    result = assert_same_as_interpreter(alate, """
        (define rate 1.0)
        (define total 0.0)
        (define (kernel) (mean (f64vector-tabulate (lambda (i) (* rate (+ (* 2 i) 1))) 50000)))
        (define (add-all! index) (do ((i 0 (+ i 1))) ((= i 500)) (set! total (+ total rate))))
        (do ((round 0 (+ round 1))) ((= round 3))
          (await (async (lambda () (set! rate (* rate 2)))))
          (write (list (kernel))))
        (parallel-map add-all! (iota 4))
        (write total)""")
    assert result.stdout == "(100000.0)(200000.0)(400000.0)16000.0"
    assert re.search(r"loop in kernel .*: vectorized", result.stderr)


def test_loop_searches_a_list_in_a_shared_cell(alate):
    result = assert_same_as_interpreter(alate, """
        (define curve '((1 . 1.0) (2 . 2.0)))
        (define (find-rate tenor)
          (call/cc (lambda (return)
                     (for-each (lambda (point) (when (= (car point) tenor) (return (cdr point))))
                               curve))))
        (define (kernel)
          (mean (f64vector-tabulate (lambda (i) (* (find-rate 2) (+ (* 2 i) 1))) 50000)))
        (do ((round 1 (+ round 1))) ((= round 4))
          (await (async (lambda () (set! curve (list '(1 . 1.0) (cons 2 (inexact round)))))))
          (write (list (kernel) (await (async kernel)))))""")
    assert result.stdout == "(50000.0 50000.0)(100000.0 100000.0)(150000.0 150000.0)"
    assert re.search(r"loop in kernel .*: vectorized", result.stderr)


def test_iteration_after_an_exit_may_never_end(alate):
    result = assert_same_as_interpreter(alate, """
        (define (count-steps step)
          (do ((x 1.0 (- x step)) (count 0 (+ count 1))) ((< x 0.0) count)))
        (write (let loop ((i 70)) (if (> (count-steps (/ i 64.0)) 40) i (loop (- i 1)))))""")
    assert result.stdout == "1"


@pytest.mark.parametrize("mode", [EAGER, EAGER_NESTS])
def test_compiled_loop_is_preempted_and_migrates(alate, mode):
    result = run_source(alate, """
        (define stop? (box #f))
        (define (kernel)
          (do ((i 0 (+ i 1)) (sum 0.0 (+ sum (floor (+ 2.0 (* 0.5 (normal-cdf i)))))))
              ((unbox stop?) (= sum (* 2 i)))))
        (define parent (self))
        (define worker (spawn (lambda () (send parent 'started) (send parent (kernel)))))
        (recv ('started #t))
        (for-each (lambda (node) (sleep 0.02) (migrate! worker node)) (append (nodes) (nodes)))
        (set-box! stop? #t)
        (write (recv (result result)))""", mode, "--nodes", 2, "--threads", 1)
    assert result.stdout == "#t"


def test_invalid_setting_is_reported(alate):
    alate.environment["ALATE_LOOPS"] = "fast"
    result = alate.run_command("eval", "1", check=False)
    assert result.returncode != 0
    assert "ALATE_LOOPS must be one of on, batches, off, eager, eager-nests" in result.stderr


BOOK = """
    (define (price-bond rate) (exp (- (adjust rate))))
    (define (price position rate)
      (cond ((eq? position 'bond) (price-bond rate))
            ((< position 0.0) (* position (log (+ 2.0 (adjust rate)))))
            (else (* position (sqrt (+ 3.0 (adjust rate)))))))
    (define (revalue book)
      (mean (f64vector-tabulate
              (lambda (scenario)
                (do ((index 0 (+ index 1))
                     (total 0.0 (+ total (price (vector-ref book index) (* 0.001 scenario)))))
                    ((= index (vector-length book)) total)))
              200)))
    (define (show book) (write (revalue book)) (newline))"""


def test_redefinition_inherits_the_paths_of_other_procedures(alate):
    bodies = ["x", "(* x x)", "(+ x x)", "(abs x)", "(* x (* x x))", "(+ x (* x x))"]
    source = DEFINITIONS + BOOK + "".join(
        f"""(define (adjust x) (* (f64vector-ref ys 0) {body}))
            (for-each (lambda (position) (show (make-vector 40 position))) '(1.5 -2.5 bond))"""
        for body in bodies)
    result = assert_same_as_interpreter(alate, source)
    # The first definition discovers the three paths one by one.
    assert len(re.findall(r"loop in revalue .*: vectorized", result.stderr)) == 2 + len(bodies)


@pytest.mark.parametrize("rare_index", [0, 2999])
def test_abbreviated_profile_may_omit_a_path(alate, rare_index):
    source = BOOK + f"""
        (define book (make-vector 3000 1.5))
        (vector-set! book {rare_index} 'bond)""" + "".join(
        f"(define (adjust x) {body}) (show book) (show book)"
        for body in ["x", "(* x x)", "(if (< x 0.1) x (* 0.5 x))", "(* 0.25 x)", "(* 0.75 x)"])
    assert run_source(alate, source, {}).stdout == run_source(alate, source, INTERPRETER).stdout


def generate_formula(rng, variables, depth):
    """Returns an expression. One in ten or so uses something that a formula may not."""
    def generate():
        return generate_formula(rng, variables, depth - 1)

    if depth == 0:
        constants = ["0.5", "-0.0", "1e-200", "2", "+nan.0", "weight", "0", "1/3"]
        return rng.choice(variables) if rng.random() < 0.7 else rng.choice(constants)
    kind = rng.randrange(10)
    if kind < 3:
        return f"({rng.choice(['+', '-', '*', '/', 'min', 'max'])} {generate()} {generate()})"
    if kind < 6:
        function = rng.choice("- abs square sqrt exp log sin atan floor round helper".split())
        return f"({function} (+ {rng.choice(variables)} {generate()}))"
    if kind < 9:
        test = f"({rng.choice(['<', '>=', '='])} {generate()} {generate()})"
        if kind == 8:
            test = f"({rng.choice(['and', 'or'])} {test} (positive? {generate()}))"
        return f"(if {test} {generate()} {generate()})"
    name = f"v{depth}"
    return f"(let (({name} {generate()})) {generate_formula(rng, [*variables, name], depth - 1)})"


@pytest.mark.parametrize("seed", range(4))
def test_redefined_formulas_agree_with_the_interpreter(alate, seed):
    rng = random.Random(seed)
    source = """
        (define (kernel level)
          (vector-tabulate (lambda (index)
                             (let ((x (* 0.125 (- index 20))))
                               (if (= index 7) (adjust level level) (adjust x level))))
                           43))
        (define (show) (write (guard (error (#t 'error)) (kernel 1.5))) (newline))"""
    for index in range(60):
        source += f"""
            (define weight {index}.25)
            (define (helper x) {rng.choice(["(* x weight)", "(if (< x 1.0) x (- x))"])})
            (define (adjust x y) (+ x {generate_formula(rng, ["x", "y"], 3)}))
            (show)
            (define weight -{index}.5)
            (show)"""
    expected = run_source(alate, source, INTERPRETER).stdout
    for mode in [EAGER, {**EAGER, "ALATE_LOOP_ISA": "avx2", "ALATE_COLLECTOR": "stress"},
                 {**EAGER, "ALATE_LOOP_EXECUTOR": "interpreter"}]:
        result = run_source(alate, source, mode)
        assert result.stdout == expected
        assert "calls redefined formulas" in result.stderr


def test_generic_variant_serves_further_formulas(alate):
    source = BOOK + "".join(
        f"""(define (adjust x) {"(+ 0.5 " * depth}x{")" * depth}) (show (make-vector 2 1.5))"""
        for depth in range(20))
    result = assert_same_as_interpreter(alate, source)
    assert len(re.findall(r"loop in revalue .*: vectorized", result.stderr)) == 2


def test_formula_with_changing_variables_is_inlined_again(alate):
    source = """
        (define (integrate f) (do ((i 0 (+ i 1)) (sum 0.0 (+ sum (f (* 0.01 i))))) ((= i 64) sum)))
        (define (first scale) (define (integrand x) (* scale x)) (integrate integrand))
        (define (second scale) (define (integrand x) (exp (- scale x))) (integrate integrand))
        (write (first 1.5))
        (write (do ((i 0 (+ i 1)) (sum 0.0 (+ sum (second (* 0.001 i))))) ((= i 3000) (list sum))
                 (display "")))"""
    result = assert_same_as_interpreter(alate, source)
    assert result.stderr.count("calls redefined formulas") == 1
    assert len(re.findall(r"loop in integrate .*: vectorized", result.stderr)) == 3

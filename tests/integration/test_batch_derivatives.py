"""Compares the derivatives of batches and of native code with the interpreter's at their limits."""

import itertools
import random

import pytest

from test_vectorizer import EAGER, INTERPRETER, run_source

MODES = [EAGER, {**EAGER, "ALATE_LOOP_ISA": "avx2"}, {**EAGER, "ALATE_LOOP_ISA": "baseline"},
         {"ALATE_NATIVE": "eager", "ALATE_LOOPS": "off"}]
SPECIAL_NUMBERS = "0.5 0.0 -0.0 1.0 -1.0 2.0 -2.5 3.0 1e-200 1e200 +inf.0 -inf.0 +nan.0".split()
PRELUDE = """
(define (write-gradient procedure point)
  (let-values (((value derivatives) (gradient procedure point)))
    (for-each (lambda (number) (write number) (newline))
              (cons value (f64vector->list derivatives)))))"""


def assert_same_derivatives(alate, source):
    """Returns the log of the vectorizer."""
    def parse_numbers(result):
        return [float(line.replace("nan.0", "nan").replace("inf.0", "inf"))
                for line in result.stdout.splitlines()]

    expected = parse_numbers(run_source(alate, PRELUDE + source, INTERPRETER))
    results = [run_source(alate, PRELUDE + source, mode) for mode in MODES]
    for mode, result in zip(MODES, results):
        assert parse_numbers(result) == pytest.approx(expected, rel=1e-9, abs=0, nan_ok=True), mode
    return results[0].stderr


@pytest.mark.parametrize("expression", [
    *(f"({name} x y)" for name in "+ - * / min max expt atan".split()),
    *(f"({name} (* x y))" for name in
      "- abs square sqrt exp log sin cos tan asin acos atan normal-cdf normal-quantile".split()),
    "(expt x 3)", "(expt x 0.5)", "(expt 2.0 y)", "(sqrt (max 0.0 (* x y)))", "(sqrt (- x y))",
    "(- (sqrt x) (sqrt (* x 4.0)))", "(if (> x 0.0) (log x) (/ y x))",
])
def test_batch_has_the_scalar_derivative_at_special_points(alate, expression):
    """Each iteration has its own inputs, so no derivative hides another."""
    pairs = [("0.5", "0.25")] * 40 + list(itertools.product(SPECIAL_NUMBERS, repeat=2))
    log = assert_same_derivatives(alate, f"""
        (define (kernel point)
          (do ((i 0 (+ i 2))
               (sum 0.0 (let* ((x (f64vector-ref point i)) (y (f64vector-ref point (+ i 1)))
                               (result (guard (error (#t 7.0)) {expression})))
                          (+ sum (if (< (abs result) 1e6) result 0.0)))))
              ((= i (f64vector-length point)) sum)))
        (write-gradient kernel (f64vector {" ".join(itertools.chain(*pairs))}))""")
    assert "inside gradient: vectorized" in log


def test_nan_adjoint_passes_through_a_batch(alate):
    assert_same_derivatives(alate, """
        (define (kernel point)
          (let ((results (f64vector-map (lambda (x) (* 2.0 x)) point)))
            (atan (f64vector-ref results 150) (f64vector-ref results 151))))
        (write-gradient kernel (make-f64vector 200 0.0))""")


@pytest.mark.parametrize("term", ["(exp rate)", "rate", "(* rate i)", "(sin (+ rate i))"])
@pytest.mark.parametrize("loop", [
    "(mean (vector-tabulate (lambda (i) TERM) count))",
    "(mean (f64vector-tabulate (lambda (i) TERM) count))",
    "(do ((i 0 (+ i 1)) (terms '() (cons TERM terms))) ((= i count) (mean terms)))",
    "(do ((i 0 (+ i 1)) (latest 0.0 TERM)) ((= i count) latest))",
    "(do ((i 0 (+ i 1)) (sum 0.0 (+ sum TERM))) ((= i count) sum))",
])
def test_loop_is_longer_than_the_largest_batch(alate, loop, term):
    assert_same_derivatives(alate, f"""
        (define (kernel point count)
          (let ((rate (f64vector-ref point 0))) {loop.replace("TERM", term)}))
        (for-each (lambda (count)
                    (write (kernel #f64(0.05) count))
                    (newline)
                    (write-gradient (lambda (point) (kernel point count)) #f64(0.05)))
                  '(513 16385 40000))""")


@pytest.mark.parametrize("seed", range(4))
def test_folds_of_mixed_operands_need_little_native_code(alate, seed):
    rng = random.Random(seed)

    def generate_fold(depth):
        operands = [generate_fold(depth - 1) if depth > 0 and rng.random() < 0.2
                    else rng.choice(["x", "y", "x", "0.25", "1", "(sin i)"])
                    for _ in range(rng.randint(3, 5))]
        return f"({rng.choice(['min', 'max', 'min', 'max', '+', '*'])} {' '.join(operands)})"

    assert_same_derivatives(alate, "".join(f"""
        (write-gradient
          (lambda (point)
            (do ((i 0 (+ i 1))
                 (sum 0.0 (let ((x (* (f64vector-ref point 0) (cos i)))
                                (y (+ (f64vector-ref point 1) (cos (* 3 i)))))
                            (+ sum (exp (+ x {generate_fold(1)}))))))
                ((= i 300) sum)))
          #f64(1.5 0.25))""" for _ in range(10)) + """
        (when (> (cdr (assq 'native-code-bytes (node-stats))) 10000000)
          (error "too much native code"))""")

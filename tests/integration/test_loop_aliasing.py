"""Compares loops whose objects may be identical with the interpreter."""

import os
import re

import pytest

from random_aliasing import generate_aliasing_program
from test_vectorizer import EAGER, EAGER_NESTS, INTERPRETER, assert_same_as_interpreter, run_source

SEED_COUNT = int(os.environ.get("ALATE_RANDOM_PROGRAM_COUNT", 8))


def list_differing_cases(alate, source, modes):
    """Returns the mode, name and round of each difference, and the log of the last mode."""
    expected = run_source(alate, source, INTERPRETER).stdout.splitlines()
    differences = []
    for mode in modes:
        result = run_source(alate, source, mode)
        lines = zip(result.stdout.splitlines(), expected, strict=True)
        differences += [(mode, *actual.split()[:2]) for actual, line in lines if actual != line]
    return differences, result.stderr


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_pairs_of_accesses_agree_with_the_interpreter(alate, seed):
    source = generate_aliasing_program(seed, case_count=60, size=130)
    differences, log = list_differing_cases(
        alate, source, [EAGER_NESTS, {**EAGER, "ALATE_LOOP_ISA": "avx2"}, EAGER])
    assert differences == []
    assert len(set(re.findall(r"loop in (kernel-\d+) .*: vectorized", log))) >= 40


@pytest.mark.parametrize("expression", [
    "(make-list count x)", "(iota count x)", "(vector->list (make-vector count x))",
    "(f64vector->list (make-f64vector count x))"])
def test_nest_makes_an_empty_list(alate, expression):
    assert_same_as_interpreter(alate, f"""
        (define (kernel count)
          (do ((x 0.0 (+ x 1.0)) (lists '() (cons {expression} lists))) ((= x 200.0) lists)))
        (write (list (kernel 0) (kernel 2)))""")


@pytest.mark.parametrize("outlier_index, outcome", [
    (0, "refused"), (2500, "refused"), (5000, "refused"), (5001, "stored"), (5020, "stored")])
@pytest.mark.parametrize("term", ["cap", "(do ((j 0 (+ j 1)) (x 0.0 (+ x cap))) ((= j 3) x))"])
def test_store_depends_only_on_reads_of_iterations_that_run(alate, term, outlier_index, outcome):
    """The loop reads the shared `cap` only for an outlier, and ends after iteration 5000."""
    result = assert_same_as_interpreter(alate, f"""
        (define parent (self))
        (define cap 100.0)
        (define (set-cap! value) (set! cap value))
        (define (sum-prices outlier-indexes)
          (let ((prices (f64vector-tabulate (lambda (i) (if (= i 5000) 3.0 1.0)) 6000)))
            (for-each (lambda (i) (f64vector-set! prices i (* 2000 (f64vector-ref prices i))))
                      outlier-indexes)
            (let loop ((i 0) (sum 0.0))
              (let* ((price (f64vector-ref prices i))
                     (sum (+ sum (if (> price 1000.0) {term} price))))
                (if (or (= price 3.0) (= price 6000.0)) sum (loop (+ i 1) sum))))))
        (define (recalibrate-cap)
          (let ((total (sum-prices '({outlier_index}))))
            (send parent 'summed)
            (recv)
            (send parent (guard (error (#t 'refused)) (set-cap! total) 'stored))))
        (await (async (lambda () (for-each sum-prices (make-list 50 (iota 600 0 10))))))
        (define calibrator (spawn recalibrate-cap))
        (recv)
        (set! cap 50.0)
        (send calibrator 'store)
        (write (recv))""")
    assert result.stdout == outcome


def test_compilation_of_nested_choices_ends(alate):
    """Each unrolled pass doubles the paths to the variable that holds the list's tail."""
    assert_same_as_interpreter(alate, """
        (define (kernel rates entry)
          (vector-tabulate
            (lambda (i)
              (do ((j 0 (+ j 1))) ((= j 12) (* 0.5 i))
                (do ((k 0 (+ k 1))) ((= k 12))
                  (do ((l 0 (+ l 1))) ((= l 12))
                    (when (and (odd? i) (pair? rates)) (set-cdr! rates (list (sin i))))
                    (set-cdr! entry 1.5))
                  (when (pair? rates) (set-cdr! rates (list 1.5))))))
            150))
        (write (kernel (list 1.0 2.0) (cons 'rate 0.5)))""")

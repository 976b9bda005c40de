"""Checks `gradient` on random pricers in every tier, on every procedure, and at its limits."""

import os
import re
import signal

import pytest

from harness import REPOSITORY_ROOT
from random_pricers import generate_pricer_program
from test_vectorizer import EAGER, INTERPRETER, MODES, run_source

SEED_COUNT = int(os.environ.get("ALATE_RANDOM_PROGRAM_COUNT", 4))
SCHEME_DIRECTORY = REPOSITORY_ROOT / "tests/scheme/gradient"

# These sections of the reference wait, exit or act outside the process. extent_test.scm covers the
# ways in which a value can leave.
EXCLUDED_SECTIONS = {"Datasets", "Evaluation", "Input", "Jobs", "Links and monitors",
                     "Messages and names", "Nodes and migration", "Ports and files", "Processes",
                     "Process groups", "Receiving", "Sockets", "Syntax", "System", "Tasks"}
# The identity of floats is unspecified, `format` marks a differentiated number, a circular list has
# no end, and `gradient` does not nest.
EXCLUDED_NAMES = {"eq?", "memq", "assq", "format", "circular-list", "gradient"}
DIFFERENTIABLE_SECTIONS = {"Linear algebra", "Numerical methods", "Sorting"}


def parse_numbers(output):
    return [float(text) for text in re.findall(r"[^\s()]+", output)]


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_pricers_have_their_finite_differences_in_every_mode(alate, seed):
    source = generate_pricer_program(seed, SCHEME_DIRECTORY / "differences.scm")
    expected = parse_numbers(run_source(alate, source, INTERPRETER).stdout)
    assert sum(derivative != 0 for derivative in expected) > len(expected) / 8
    for mode in MODES:
        actual = parse_numbers(run_source(alate, source, mode).stdout)
        assert actual == pytest.approx(expected, rel=1e-10, abs=1e-12), mode


def test_monte_carlo_is_vectorized_inside_gradient(alate):
    """The inner loop has more invariant partial derivatives than one callback logs."""
    source = """
      (define (simulate-path point rng)
        (match-let (((initial kappa theta xi dt) point))
          (do ((step 0 (+ step 1))
               (variance initial (+ variance (* kappa (- theta variance) dt) (* initial dt)
                                    (* xi (sqrt (* dt (max variance 0))) (rng-normal! rng))))
               (total 0.0 (+ total (* -1/2 variance dt))))
              ((= step 40) (max 0 (- (exp total) 0.97))))))
      (define (price point)
        (do ((path 0 (+ path 1)) (sum 0 (+ sum (simulate-path point (make-rng 1 path)))))
            ((= path 1000) sum)))
      (let-values (((value derivatives) (gradient price '(0.05 1.5 0.04 0.1 0.02))))
        (write (cons value derivatives)))"""
    expected = parse_numbers(run_source(alate, source, INTERPRETER).stdout)
    result = run_source(alate, source, EAGER)
    assert re.search(r"loop in price at line \d+ inside gradient: vectorized", result.stderr)
    actual = parse_numbers(result.stdout)
    assert actual[0] == expected[0]
    assert actual == pytest.approx(expected, rel=1e-12)


def list_reference_sections(alate):
    """Returns the names in each section of the reference."""
    _, *parts = re.split(r"^## (.*)$", alate.run_command("reference").stdout, flags=re.MULTILINE)
    return {title: re.findall(r"^\| `\(([^\s)]+)", text, flags=re.MULTILINE)
            for title, text in zip(parts[::2], parts[1::2])}


def test_every_procedure_has_its_derivative_or_raises(alate):
    sections = list_reference_sections(alate)
    names = [name for title in sections.keys() - EXCLUDED_SECTIONS for name in sections[title]
             if name not in EXCLUDED_NAMES]
    assert len(names) > 500
    result = alate.run_command("run", SCHEME_DIRECTORY / "every_procedure.scm", "--",
                               *sorted(names), timeout=500)
    refusing_names = set(result.stdout.split())
    assert {"exact", "equal?", "hash", "freeze"} <= refusing_names
    for title in DIFFERENTIABLE_SECTIONS:
        assert not refusing_names.intersection(sections[title])
    assert refusing_names.intersection(sections["Statistics"]) <= {"histogram->svg"}


def test_tape_counts_toward_the_memory_limit(alate):
    source = """
      (define (record-forever x work) (vector-set! work 0 x) (record-forever (sin x) work))
      (define (exhaust-memory work) (gradient (lambda (x) (record-forever x work)) 1.0))
      (define work (vector #f))
      (write (list (guard (raised (#t (limit-error? raised))) (exhaust-memory work))
                   (exact? (exact (vector-ref work 0)))
                   (call-with-values (lambda () (gradient square 3.0)) list)
                   (begin (spawn-monitor (lambda () (exhaust-memory (vector #f))))
                          (last (recv)))))"""
    result = run_source(alate, source, {}, "--max-memory", "64M")
    assert result.stdout == "(#t #t (9.0 6.0) memory-limit)"


def test_interrupt_leaves_plain_numbers_at_the_repl(alate):
    repl = alate.start_repl()
    repl.evaluate("(define work (f64vector 0.0))")
    repl.send_input("""(gradient (lambda (x) (f64vector-set! work 0 x) (display 'ready) (newline)
                                   (recv))
                                 2.0)""")
    assert repl.read_line() == "ready"
    repl.process.send_signal(signal.SIGINT)
    repl.wait_for_error("interrupted")
    assert repl.evaluate("work") == "#f64(2.0)"
    assert repl.evaluate("(call-with-values (lambda () (gradient square 3.0)) list)") == "(9.0 6.0)"

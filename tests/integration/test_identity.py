"""Runs the model test of identity in shared cells, with drains between its steps."""

import os
import random

import pytest

from harness import IS_SANITIZED

STEP_COUNT = 15 if IS_SANITIZED else 80
FIRST_SEED = int(os.environ.get("IDENTITY_FIRST_SEED", "1"))
SEEDS = range(FIRST_SEED, FIRST_SEED + int(os.environ.get("IDENTITY_SEED_COUNT", "4")))
NODES = ["n0", "n1", "n2"]


@pytest.mark.parametrize("seed", SEEDS)
def test_identity_matches_model(alate, seed):
    """One of four seeds keeps the default path limits, and another stresses the collector."""
    if seed % 4 != 0:
        alate.environment["ALATE_PATH_LIMITS"] = str(seed)
    if seed % 4 == 1:
        alate.environment["ALATE_COLLECTOR"] = "stress"
    cluster = alate.start_cluster(len(NODES))
    repl = cluster.start_repl()

    def run_steps(usable_nodes):
        result = repl.evaluate(f"""
            (guard (raised (#t (cons (error-object-message raised)
                                     (error-object-irritants raised))))
              (run-steps! model {STEP_COUNT} '({" ".join(usable_nodes)})))""", timeout=300)
        assert result == "passed", repl.get_errors()

    repl.evaluate(f'(load "tests/scheme/model/identity.scm") (define model (make-model {seed}))')
    run_steps(NODES)
    for drained in random.Random(seed).sample(NODES, 2):
        cluster.run_client("drain", drained)
        run_steps([node for node in NODES if node != drained])
        cluster.run_client("undrain", drained)
    run_steps(NODES)


def test_rerun_of_job_captures_the_objects_of_a_cell(alate):
    """The rows are in a content, a literal, and the capture of a task that has a client's box."""
    cluster = alate.start_cluster(len(NODES))
    repl = cluster.start_repl()
    repl.evaluate("""
        (define (serve-cell) (recv (('call from _) (reply from (box (list (vector 'stored)))))))
        (define cell (call (spawn-daemon 'n0 serve-cell) 'get))  ; A drain moves a daemon's cell.
        (box-update! cell (lambda (old) (cons '(literal) old)))
        (let ((row (vector 'captured)) (client-box (box 0)))
          (await (async 'n1 (lambda ()
                              (box-add! client-box 1)
                              (set-box! cell (cons row (unbox cell)))))))
        (define (submit-comparison rows)
          (job-submit 'compare
                      (idempotent (lambda ()
                                    (do () ((member 'moved (datasets))) (sleep 0.05))
                                    (map eq? rows (unbox cell))))))
        (submit-comparison (map values (unbox cell)))""")
    cluster.run_client("drain", repl.evaluate("(cdr (assq 'node (job-status 'compare)))"))
    repl.evaluate("(dataset-put! 'moved #t)")
    assert repl.evaluate("(job-result 'compare)") == "(#t #t #t)", repl.get_errors()
    assert repl.evaluate("(cdr (assq 'run-count (job-status 'compare)))") == "2"

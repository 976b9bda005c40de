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

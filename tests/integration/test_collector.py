"""Tests the node collector and the collection of cycles that span nodes."""

import pytest

from harness import IS_SANITIZED


@pytest.mark.parametrize("seed", [1, 2])
def test_model_in_stress_mode(alate, seed):
    alate.environment["ALATE_COLLECTOR"] = "stress"
    step_count = 60 if IS_SANITIZED else 400
    result = alate.start_cluster(3).run_client("run", "tests/scheme/model/main.scm", "--", seed,
                                               step_count, timeout=500)
    assert result.stdout.startswith(f"seed {seed} passed")

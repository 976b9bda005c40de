"""Runs each tests/scheme/**/*_test.scm; those under cluster/ run with three servers."""

import re

import pytest

from harness import REPOSITORY_ROOT

SCHEME_DIRECTORY = REPOSITORY_ROOT / "tests/scheme"
PROGRAM_PATHS = sorted(str(path.relative_to(SCHEME_DIRECTORY))
                       for path in SCHEME_DIRECTORY.rglob("*_test.scm"))


def run_test_program(alate, path):
    options = ["--nodes", 3] if path.startswith("cluster/") else []
    result = alate.run_command("run", *options, f"tests/scheme/{path}", check=False, timeout=500)
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.mark.parametrize("path", PROGRAM_PATHS)
@pytest.mark.parametrize("collector_mode", ["normal", "stress"])
def test_scheme_program(alate, path, collector_mode):
    alate.environment["ALATE_COLLECTOR"] = collector_mode
    run_test_program(alate, path)


@pytest.mark.parametrize("path", [path for path in PROGRAM_PATHS
                                  if re.search("cell|read|box|prox|task", path)])
def test_scheme_program_with_forced_rollbacks(alate, path):
    alate.environment["ALATE_SPECULATION"] = "rollback"
    run_test_program(alate, path)

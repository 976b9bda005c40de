"""The exit status and the report of tests/cases/run_cases.py."""

import subprocess
import sys
from xml.etree import ElementTree

import pytest

from harness import REPOSITORY_ROOT


@pytest.mark.parametrize("case_status, listing, expected_label, expected_status", [
    (0, "", "PASS", 0),
    (1, "", "FAIL", 1),
    (1, "area/example", "XFAIL", 0),
    (0, "area/example", "XPASS", 1),
    (1, "area/example timing", "XFAIL", 0),
    (0, "area/example timing", "XPASS", 0),
])
def test_a_case_runs_once_and_is_judged_by_its_listing(tmp_path, case_status, listing,
                                                       expected_label, expected_status):
    (tmp_path / "area").mkdir()
    (tmp_path / "area/example.py").write_text(
        f"print('run', file=open('{tmp_path}/runs', 'a'), flush=True); exit({case_status})")
    (tmp_path / "listing").write_text(listing)
    result = subprocess.run(
        [sys.executable, "tests/cases/run_cases.py", f"--directory={tmp_path}",
         f"--expected-failures={tmp_path}/listing", f"--report={tmp_path}/report.xml"],
        cwd=REPOSITORY_ROOT, capture_output=True, text=True)
    assert result.returncode == expected_status, result.stderr
    assert result.stdout.startswith(f"{expected_label} area/example ")
    assert (tmp_path / "runs").read_text() == "run\n"
    assert len(ElementTree.parse(tmp_path / "report.xml").findall(".//failure")) == expected_status


@pytest.mark.parametrize("arguments, expected_names", [
    ([], {"plain", "open"}),
    (["area"], {"plain", "open"}),
    (["waits", "area/frames"], {"waits", "frames"}),
    (["--dataframes"], {"frames"}),
    (["--skip-expected-failures"], {"plain"}),
    (["--only-expected-failures"], {"open"}),
])
def test_arguments_select_cases(tmp_path, arguments, expected_names):
    (tmp_path / "area").mkdir()
    for name, text in dict(plain="", open="exit(1)", waits="# case: long",
                           frames="# DATA_PYTHON").items():
        (tmp_path / f"area/{name}.py").write_text(text)
    (tmp_path / "listing").write_text("area/open")
    subprocess.run(
        [sys.executable, "tests/cases/run_cases.py", f"--directory={tmp_path}", *arguments,
         f"--expected-failures={tmp_path}/listing", f"--report={tmp_path}/report.xml"],
        cwd=REPOSITORY_ROOT, capture_output=True, check=True)
    tests = ElementTree.parse(tmp_path / "report.xml").iter("testcase")
    assert {test.get("name").removeprefix("area/") for test in tests} == expected_names

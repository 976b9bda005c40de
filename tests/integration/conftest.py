"""Fixtures for tests on real processes. $ALATE selects the executable (default: build/alate)."""

import os
import shutil
import zlib
from contextlib import closing

import pytest

from harness import IS_SANITIZED, Alate


def pytest_collection_modifyitems(items):
    """$ALATE_TEST_SHARD, such as 0:80, selects the tests whose hash modulo 100 is in that range."""
    shard = range(*map(int, os.environ.get("ALATE_TEST_SHARD", "0:100").split(":")))
    items[:] = [item for item in items if zlib.crc32(item.nodeid.encode()) % 100 in shard]
    items.sort(key=lambda item: item.get_closest_marker("slow") is None)


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    """Adds diagnostics to a failure. In CI, the release build must run every test."""
    report = (yield).get_result()
    if report.failed and report.when == "call" and "alate" in item.funcargs:
        item.has_failed = True
        report.sections.append(("Diagnostics", item.funcargs["alate"].format_diagnostics()))
    if (os.environ.get("CI") and not IS_SANITIZED and report.skipped
            and not hasattr(report, "wasxfail")):
        report.outcome = "failed"
        report.longrepr = f"a test may not be skipped in CI: {report.longrepr}"


@pytest.fixture
def alate(request, tmp_path_factory):
    """An isolated harness.Alate. Use its start_cluster() for a test that injects faults."""
    with closing(Alate(tmp_path_factory.mktemp("alate"))) as runner:
        yield runner
    if not hasattr(request.node, "has_failed"):
        shutil.rmtree(runner.directory, ignore_errors=True)


@pytest.fixture
def cluster(alate):
    """A new harness.Cluster with the nodes n0, n1 and n2."""
    return alate.start_cluster(3)

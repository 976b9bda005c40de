"""Fixtures for tests on real processes. $ALATE selects the executable (default: build/alate)."""

from contextlib import closing

import pytest

from harness import Alate


def pytest_collection_modifyitems(items):
    items.sort(key=lambda item: item.get_closest_marker("slow") is None)


@pytest.fixture
def alate(tmp_path_factory):
    """An isolated harness.Alate. Use its start_cluster() for a test that injects faults."""
    with closing(Alate(tmp_path_factory.mktemp("alate"))) as runner:
        yield runner


@pytest.fixture
def cluster(alate):
    """A new harness.Cluster with the nodes n0, n1 and n2."""
    return alate.start_cluster(3)

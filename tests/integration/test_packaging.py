"""The installed product, run outside the checkout."""

import subprocess
from pathlib import Path

import pytest

from harness import EXECUTABLE

BUILD_DIRECTORY = Path(EXECUTABLE).parent
PACKAGE_CONFIGURATION = BUILD_DIRECTORY / "CPackConfig.cmake"


def install_with_cmake(root):
    subprocess.run(["cmake", "--install", BUILD_DIRECTORY, "--prefix", root / "usr"], check=True)


def extract_debian_package(root):
    subprocess.run(["cpack", "--config", PACKAGE_CONFIGURATION, "-B", root], check=True)
    subprocess.run(["dpkg-deb", "--extract", *root.glob("*.deb"), root], check=True)


@pytest.mark.skipif(not PACKAGE_CONFIGURATION.exists(), reason="$ALATE is not in a build directory")
@pytest.mark.parametrize("install_product", [install_with_cmake, extract_debian_package])
def test_installed_product_runs_the_risk_example(alate, install_product):
    install_product(alate.directory)
    prefix = alate.directory / "usr"
    assert (prefix / "lib/systemd/system/alate.service").exists()
    assert (prefix / "share/man/man1/alate.1.gz").exists()
    output = subprocess.check_output(
        [prefix / "bin/alate", "run", "--nodes=2", prefix / "share/alate/examples/risk/main.scm"],
        cwd=alate.directory, env=alate.environment, text=True)
    assert "99% value at risk" in output

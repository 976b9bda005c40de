"""The installed product, run outside the checkout."""

import re
import shutil
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from harness import EXECUTABLE, REPOSITORY_ROOT

BUILD_DIRECTORY = Path(EXECUTABLE).parent
PACKAGE_CONFIGURATION = BUILD_DIRECTORY / "CPackConfig.cmake"
UNLINKED_PACKAGES = {"libgtest-dev", "libgmock-dev", "libmpfr-dev", "libbenchmark-dev"}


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
    packages = (REPOSITORY_ROOT / "scripts/packages/build.txt").read_text().split()
    linked_packages = {name for name in packages if name.endswith("-dev")} - UNLINKED_PACKAGES
    for name in [*linked_packages, "libstdc++6", "etcd", "etcd-dependencies", "Apache-2.0",
                 "LGPL-3"]:
        assert b"copyright" in (prefix / "share/doc/alate/licenses" / name).read_bytes().lower()
    output = subprocess.check_output(
        [prefix / "bin/alate", "run", "--nodes=2", prefix / "share/alate/examples/risk/main.scm"],
        cwd=alate.directory, env=alate.environment, text=True)
    assert "99% value at risk" in output


def install_wheel(alate, options):
    subprocess.run([REPOSITORY_ROOT / "scripts/build_wheel.sh", BUILD_DIRECTORY, alate.directory],
                   check=True)
    [wheel] = alate.directory.glob("*-manylinux_*.whl")
    subprocess.run([*options, wheel], check=True)
    alate.environment["PATH"] = "/nonexistent"


def install_from_git_url(alate, options):
    repository = alate.directory / "repository"
    shutil.copytree(REPOSITORY_ROOT / "python", repository / "python")
    shutil.copy(REPOSITORY_ROOT / "pyproject.toml", repository, follow_symlinks=False)
    for command in ["init", "add .", "-c user.name=a -c user.email=a@localhost commit -m package"]:
        subprocess.check_call(["git", *command.split()], cwd=repository, env=alate.environment)
    subprocess.run([*options, f"git+{repository.as_uri()}"], check=True)
    alate.environment["PATH"] = str(BUILD_DIRECTORY)


@pytest.mark.skipif(not PACKAGE_CONFIGURATION.exists(), reason="$ALATE is not in a build directory")
@pytest.mark.parametrize("install_package", [install_wheel, install_from_git_url])
def test_installed_python_package_runs_the_risk_example(alate, install_package):
    site_directory = alate.directory / "site"
    install_package(alate, [sys.executable, "-m", "pip", "install", "--no-index", "--no-deps",
                            "--no-build-isolation", "--target", site_directory])
    alate.environment["PYTHONPATH"] = str(site_directory)
    shutil.copytree(REPOSITORY_ROOT / "examples/risk", alate.directory / "risk")

    def run_python(*arguments):
        return subprocess.check_output([sys.executable, *arguments], cwd=alate.directory,
                                       env=alate.environment, text=True)

    value_at_risk = re.search(r"99% value at risk +(\S+)", run_python("risk/main.py"))[1]
    scheme_output = run_python("-m", "alate", "run", "--threads=2", "risk/main.scm")
    assert value_at_risk == re.search(r"99% value at risk +(\S+)", scheme_output)[1]
    alate.environment["PATH"] += ":/usr/bin"  # For g++.
    report = run_python(REPOSITORY_ROOT / "examples/desk_day/main.py")
    assert report.split() == ["ticker", "value_at_risk", "ACME", "1806.24", "BOLT", "567.56"]
    version = run_python("-c", "import alate; print(alate.__version__)").strip()
    assert version in run_python("-m", "alate", "--version").split()
    assert (site_directory / "alate/py.typed").exists()


def test_node_reports_ready_to_systemd_only_after_it_has_joined(alate):
    assert "\nType=notify\n" in (REPOSITORY_ROOT / "packaging/alate.service").read_text()
    seed_port = alate.allocate_ports()
    address = f"127.0.0.1:{alate.allocate_ports()}"
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind("")  # The kernel selects an abstract name.
        alate.environment["NOTIFY_SOCKET"] = "@" + manager.getsockname()[1:].decode()
        alate.start_process("node", "--name=joiner", f"--listen={address}", "--threads=1",
                            f"--join=127.0.0.1:{seed_port}", output=subprocess.DEVNULL)
        del alate.environment["NOTIFY_SOCKET"]
        manager.settimeout(0.5)
        with pytest.raises(TimeoutError):
            manager.recv(64)
        seed = alate.start_node("seed", port=seed_port)
        manager.settimeout(60)
        assert manager.recv(64) == b"READY=1"
    assert seed.evaluate("(nodes)") == "(joiner seed)"

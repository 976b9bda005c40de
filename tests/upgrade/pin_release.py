#!/usr/bin/python3
"""Writes the files in tests/golden that pin the formats of the release in CMakeLists.txt.

It needs a current build of `alate` and `builtins_test`. Another run writes that release's values
and stores again, so never run it after the release has been published.
"""

import argparse
import os
import re
import subprocess
import sys
import tarfile
import tempfile
from contextlib import closing
from pathlib import Path

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
GOLDEN_DIRECTORY = REPOSITORY_ROOT / "tests/golden"
sys.path.insert(0, str(REPOSITORY_ROOT / "tools/testbed"))
from testbed import NodeGroup, PortAllocator, create_secret_file  # noqa: E402

# The name of each file, and the expression that gives its value.
VALUE_EXPRESSIONS = {"stored_values": "(make-golden-values)",
                     "stored_continuations": "(capture-golden-continuations)"}
# The name of each archive, and the forms that fill its store.
STORE_PROGRAMS = {
    "stored_digests": "(put-golden-datasets!) (submit-golden-jobs!)",
    "stored_services": "(create-golden-service) (service-flush 'holdings) (service-flush 'states)",
    "stored_checkpoint": "(submit-checkpointed-job!)",
}


def write_store_archive(executable: str, program: str, archive_path: Path) -> None:
    with tempfile.TemporaryDirectory() as name, closing(PortAllocator()) as ports:
        directory = Path(name)
        os.environ["ALATE_SECRET_FILE"] = str(create_secret_file(directory))
        port = ports.allocate_ports()
        with closing(NodeGroup([executable], directory / "cluster")) as machine:
            machine.start_nodes(1, port, "--threads=2", "--machine=golden")
            subprocess.run([executable, "eval", f"--connect=127.0.0.1:{port}", "--user=ann",
                            program], check=True, stdout=subprocess.DEVNULL, timeout=300)
        with tarfile.open(archive_path, "w:xz") as archive:
            archive.add(directory / "cluster/data", "data")


def append_wire_version() -> None:
    """Appends the line that scripts/check_wire_version.sh requires, if any."""
    result = subprocess.run("scripts/check_wire_version.sh", capture_output=True, text=True)
    if required := re.search("must append this line to (.*): (.*\n)", result.stderr):
        with open(required[1], "a") as versions:
            versions.write(required[2])
    subprocess.run("scripts/check_wire_version.sh", check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    build_directory = parser.parse_args().build_directory.resolve()
    executable = str(build_directory / "alate")
    os.chdir(REPOSITORY_ROOT)
    release = re.search(r"project\(alate VERSION (\S+)", Path("CMakeLists.txt").read_text())[1]
    if release not in subprocess.check_output([executable, "--version"], text=True).split():
        sys.exit(f"{executable} is not a build of release {release}")
    subprocess.run([build_directory / "builtins_test", "--gtest_brief=1",
                    "--gtest_filter=GoldenFormats.*:LibraryFrames.*"],
                   check=True, env={**os.environ, "ALATE_PIN_RELEASE": "1"})
    for name, expression in VALUE_EXPRESSIONS.items():
        subprocess.run([executable, "eval", f"""
            (load "tests/golden/{name}.scm")
            (call-with-port (open-binary-output-file "tests/golden/{name}_1_{release}.bin")
              (lambda (port) (write-bytevector (serialize {expression}) port)))"""], check=True)
    for name, program in STORE_PROGRAMS.items():
        write_store_archive(executable, f'(load "tests/golden/{name}.scm") {program}',
                            GOLDEN_DIRECTORY / f"{name}_1_{release}.tar.xz")
    append_wire_version()


if __name__ == "__main__":
    main()

"""Runs scripts/check_wire_version.sh on a small repository whose release 1.0.0 has version 5."""

import hashlib
import shutil
import subprocess
from pathlib import Path

import pytest

SCRIPT_PATH = "scripts/check_wire_version.sh"
LIST_PATH = "tests/golden/released_wire_versions.txt"


def format_entry(release, version, encodings):
    return f"{release} {version} {hashlib.sha256(encodings.encode()).hexdigest()}\n"


FIRST_ENTRY = format_entry("1.0.0", 5, "old")


def commit_tree(root, release="1.0.0", version=5, encodings="old", heading="Unreleased",
                entries=FIRST_ENTRY):
    for path, content in {"CMakeLists.txt": f"project(alate VERSION {release} LANGUAGES CXX)\n",
                          "CHANGELOG.md": f"## {heading}\n",
                          "src/net/routed_frame.h": f"uint32_t kWireVersion = {version};\n",
                          f"tests/golden/wire_{version}_frames.txt": encodings,
                          LIST_PATH: entries}.items():
        (root / path).parent.mkdir(parents=True, exist_ok=True)
        (root / path).write_text(content)
    for arguments in (["init"], ["add", "."], ["commit", "--allow-empty", "-m", "Change"]):
        subprocess.run(["git", "-c", "user.name=Test", "-c", "user.email=test@example.com",
                        *arguments], cwd=root, check=True, capture_output=True)


@pytest.mark.parametrize("commits, expected_error", [
    ([{}], ""),
    ([{"encodings": "new"}], "raise kWireVersion above 5"),
    ([{"version": 4}], "raise kWireVersion above 5"),
    ([{"version": 6, "encodings": "new"}, {"version": 6, "encodings": "newer"}], ""),
    ([{"version": 6, "release": "1.1.0"}], format_entry("1.1.0", 6, "old")),
    ([{"version": 6, "heading": "1.0.0"}], format_entry("1.0.0", 6, "old")),
    ([{"version": 6, "release": "1.1.0", "heading": "1.1.0",
       "entries": FIRST_ENTRY + format_entry("1.1.0", 6, "old")}], ""),
    ([{"encodings": "new", "entries": format_entry("1.0.0", 5, "new")}], "changed or removed"),
])
def test_only_an_unreleased_wire_version_may_change(tmp_path, commits, expected_error):
    (tmp_path / "scripts").mkdir()
    shutil.copy(Path(__file__).parents[2] / SCRIPT_PATH, tmp_path / SCRIPT_PATH)
    for changes in [{"heading": "1.0.0"}, *commits]:
        commit_tree(tmp_path, **changes)
    result = subprocess.run([tmp_path / SCRIPT_PATH], text=True, capture_output=True)
    assert expected_error in result.stderr
    assert result.returncode == (1 if expected_error else 0), result.stderr

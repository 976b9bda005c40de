"""Writes docs/known-issues.md, and its summary in README.md, from the expected failures."""

import argparse
import ast
import itertools
import re
import sys
from pathlib import Path

REPOSITORY_ROOT = Path(__file__).resolve().parents[1]
sys.path.append(str(REPOSITORY_ROOT / "tests/cases"))
from run_cases import find_cases, get_case_name, read_expected_failures, read_options  # noqa: E402

PAGE_PATH = REPOSITORY_ROOT / "docs/known-issues.md"
README_PATH = REPOSITORY_ROOT / "README.md"
APPENDIX_PATH = REPOSITORY_ROOT / "tests/cases/issues_without_tests.md"
CASE_DIRECTORIES = ["tests/cases", "bench/speed"]
SEVERITY_HEADINGS = {"1": "Losses, wrong answers and crashes", "2": "Hangs and outages",
                     "3": "Needless errors, costs and others"}
INTRODUCTION = """# Known issues

<!-- `make known-issues` generates this page. Edit the header comments of the tests,
     or tests/cases/issues_without_tests.md. -->

Each named entry is a test that fails today. Its name states the bug, and its text the scenario,
usually with the correct behaviour. [Testing](internals/testing.md#cases) explains how to run one.
"""
README_SECTION_PATTERN = re.compile(r"(?<=^## Known issues\n).*?(?=^## )", re.MULTILINE | re.DOTALL)
UNIT_TEST_PATTERN = re.compile(
    r"^// An expected failure[:.] ?(.*\n(?://.*\n)*)TEST(?:_[FP])?\((\w+),\s+(\w+)\)", re.MULTILINE)


def read_header(path: Path) -> str:
    """Returns the leading comment or docstring of the case in `path`, without its options."""
    text = path.read_text()
    if path.suffix == ".py" and (docstring := ast.get_docstring(ast.parse(text))):
        return docstring
    comments = itertools.takewhile(lambda line: line.startswith(("#", ";")), text.splitlines())
    lines = (line.lstrip("#; ") for line in comments)
    return "\n".join(line for line in lines if not line.startswith(("case:", "!")))


def summarize_header(header: str) -> str:
    """Returns the first paragraph, without promise labels, up to the sentence about the control."""
    paragraph = " ".join(header.strip().split("\n\n")[0].split())
    paragraph = re.sub(r"^([A-Z]+\d+(, |: ))+", "", paragraph)
    first_sentence, *sentences = re.split(r"(?<=\.) (?=[A-Z])", paragraph)
    sentences = list(itertools.takewhile(lambda text: "he control" not in text, sentences))
    if re.match(r"[a-z]+ ", first_sentence):
        first_sentence = first_sentence[0].upper() + first_sentence[1:]
    return " ".join([first_sentence, *sentences])


def format_entry(name: str, path: Path, header: str) -> str:
    if not header.strip():
        sys.exit(f"{path} has no header comment for the expected failure {name}")
    return f"- [`{name}`](../{path.relative_to(REPOSITORY_ROOT)}): {summarize_header(header)}\n"


def list_open_cases(severity: str) -> list[Path]:
    """Returns the cases in expected_failures.txt that have `severity`."""
    paths = {get_case_name(path): path for directory in CASE_DIRECTORIES
             for path in find_cases(REPOSITORY_ROOT / directory)}
    names = sorted(read_expected_failures(REPOSITORY_ROOT / "tests/cases/expected_failures.txt"))
    if unknown_names := [name for name in names if name not in paths]:
        sys.exit(f"expected_failures.txt lists cases that do not exist: {unknown_names}")
    return [paths[name] for name in names
            if read_options(paths[name]).get("severity", "3") == severity]


def list_unit_test_entries() -> list[str]:
    return [format_entry(f"{suite}.{name}", path, comment.replace("//", ""))
            for path in sorted(REPOSITORY_ROOT.glob("tests/unit/**/*.cpp"))
            for comment, suite, name in UNIT_TEST_PATTERN.findall(path.read_text())]


def format_page() -> str:
    sections = {heading: [format_entry(get_case_name(path), path, read_header(path))
                          for path in list_open_cases(severity)]
                for severity, heading in SEVERITY_HEADINGS.items()}
    sections["Found in simulation"] = list_unit_test_entries()
    body = "".join(f"\n## {heading}\n\n{''.join(entries)}"
                   for heading, entries in sections.items() if entries)
    return f"{INTRODUCTION}{body}\n{APPENDIX_PATH.read_text()}"


def format_readme() -> str:
    entries = "".join(f"- [{path.stem.replace('_', ' ').capitalize()}]"
                      f"({path.relative_to(REPOSITORY_ROOT)})\n" for path in list_open_cases("1"))
    section = f"""
<!-- `make known-issues` generates this section. -->
Each open loss, wrong answer or crash links to the test that shows it:

{entries}
[Known issues](docs/known-issues.md) describes these,
{len(list_open_cases("2"))} hangs and outages, and the lesser bugs.

"""
    return README_SECTION_PATTERN.sub(lambda _: section, README_PATH.read_text())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true", help="only check that both are current")
    should_write = not parser.parse_args().check
    for path, text in ((PAGE_PATH, format_page()), (README_PATH, format_readme())):
        if should_write:
            path.write_text(text)
        elif path.read_text() != text:
            sys.exit(f"{path.relative_to(REPOSITORY_ROOT)} is out of date; run `make known-issues`")


if __name__ == "__main__":
    main()

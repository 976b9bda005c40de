"""Checks the links of each page, and runs its Scheme examples in one REPL on n0, n1 and n2.

In an example, `;; => TEXT` gives the last line that the preceding forms print, and
`;; error: TEXT` a part of the error that they report. Any other error fails the test. A block that
is marked `scheme fragment` is not a complete example, and is not run.
"""

import functools
import re

import pytest

from harness import REPOSITORY_ROOT

EXAMPLE_PATTERN = re.compile(r"^```scheme\n(.*?)^```", re.MULTILINE | re.DOTALL)
EXPECTATION_PATTERN = re.compile(r";+ (=>|error:) (.*)")
CODE_BLOCK_PATTERN = re.compile(r"^```.*?^```", re.MULTILINE | re.DOTALL)
HEADING_PATTERN = re.compile(r"^#+ (.*)", re.MULTILINE)
RELATIVE_LINK_PATTERN = re.compile(r"\]\(([\w./-]*)(?:#([^)\s]+))?\)")
CITATION_PATTERN = re.compile(r"\b(docs/[\w/-]+\.md)(?:#([\w-]+))?")
PAGES = sorted([*REPOSITORY_ROOT.glob("*.md"), *REPOSITORY_ROOT.glob("docs/**/*.md")])
EXAMPLE_PAGES = [path for path in PAGES if EXAMPLE_PATTERN.search(path.read_text())]
CITING_DIRECTORIES = ["bench", "examples", "lib", "packaging", "scripts", "src", "tests", "tools"]
CITING_SUFFIXES = {".cpp", ".h", ".py", ".scm", ".sh", ".sld"}


def read_prose(page):
    return CODE_BLOCK_PATTERN.sub("", page.read_text())


@functools.cache
def list_anchors(page):
    """Returns the anchors that GitHub derives from the headings of `page`."""
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-")
            for heading in HEADING_PATTERN.findall(read_prose(page))}


def is_valid_target(path, anchor):
    return path.exists() and (not anchor or anchor in list_anchors(path))


def evaluate_with_errors(repl, source):
    """Returns the stdout and the stderr of the forms in `source`."""
    start = len(repl.get_errors())
    marker = f"end-of-errors-{start}\n"
    output = repl.evaluate(f'{source}\n(write-string "{marker}" (current-error-port))')
    repl.wait_for_error(marker)
    return output, repl.get_errors()[start:]


@pytest.mark.parametrize("page", EXAMPLE_PAGES, ids=lambda path: path.name)
def test_examples(cluster, page):
    repl = cluster.start_repl()
    parts = EXPECTATION_PATTERN.split("".join(EXAMPLE_PATTERN.findall(page.read_text())))
    parts += [None, None]
    for source, kind, expected in zip(parts[::3], parts[1::3], parts[2::3]):
        output, errors = evaluate_with_errors(repl, source)
        if kind == "error:":
            assert expected in errors, source
        else:
            assert "error: " not in errors, source
        if kind == "=>":
            assert output.rsplit("\n", 1)[-1] == expected, source


def test_reference_is_current(alate):
    # The order of a topic's entries is that of the static initializers, which the linker chooses.
    actual = sorted((REPOSITORY_ROOT / "docs/reference.md").read_text().splitlines())
    expected = sorted(alate.run_command("reference").stdout.splitlines())
    assert actual == expected, "docs/reference.md is out of date; run `make reference`"


def test_relative_links_resolve():
    broken_links = [f"{page.name}: {path}#{anchor}" for page in PAGES
                    for path, anchor in RELATIVE_LINK_PATTERN.findall(read_prose(page))
                    if not is_valid_target(page.parent / path if path else page, anchor)]
    assert broken_links == []


def test_pages_cited_by_sources_exist():
    sources = [path for directory in CITING_DIRECTORIES
               for path in (REPOSITORY_ROOT / directory).rglob("*")
               if path.suffix in CITING_SUFFIXES and path.is_file()]
    broken_citations = [
        f"{source.name}: {path}#{anchor}" for source in sources
        for path, anchor in CITATION_PATTERN.findall(source.read_text(errors="replace"))
        if not is_valid_target(REPOSITORY_ROOT / path, anchor)]
    assert broken_citations == []

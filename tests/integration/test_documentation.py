"""Runs the Scheme examples of each page in one REPL on the nodes n0, n1 and n2.

In an example, `;; => TEXT` gives the last line that the preceding forms print, and
`;; error: TEXT` a part of the error that they report. Any other error fails the test. A block that
is marked `scheme fragment` is not a complete example, and is not run.
"""

import re

import pytest

from harness import REPOSITORY_ROOT

EXAMPLE_PATTERN = re.compile(r"^```scheme\n(.*?)^```", re.MULTILINE | re.DOTALL)
EXPECTATION_PATTERN = re.compile(r";+ (=>|error:) (.*)")
PAGES = [path for path in [*REPOSITORY_ROOT.glob("*.md"), *REPOSITORY_ROOT.glob("docs/*.md")]
         if EXAMPLE_PATTERN.search(path.read_text())]


def evaluate_with_errors(repl, source):
    """Returns the stdout and the stderr of the forms in `source`."""
    start = len(repl.get_errors())
    marker = f"end-of-errors-{start}\n"
    output = repl.evaluate(f'{source}\n(write-string "{marker}" (current-error-port))')
    repl.wait_for_error(marker)
    return output, repl.get_errors()[start:]


@pytest.mark.parametrize("page", sorted(PAGES), ids=lambda path: path.name)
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

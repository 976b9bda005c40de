"""The REPL on a pseudo-terminal, as a terminal emulator shows it, and under Emacs."""

import os
import subprocess

import pexpect
import pyte
import pytest

from harness import DEFAULT_TIMEOUT, EXECUTABLE, wait_until

UP, BACKSPACE, CTRL_C, CTRL_D, CTRL_E = "\x1b[A", "\x7f", "\x03", "\x04", "\x05"
ROW_COUNT, COLUMN_COUNT = 50, 100


class Terminal:
    def __init__(self, alate):
        self.screen = pyte.Screen(COLUMN_COUNT, ROW_COUNT)
        self._stream = pyte.ByteStream(self.screen)
        self.child = pexpect.spawn(EXECUTABLE, env={**alate.environment, "TERM": "xterm"},
                                   dimensions=(ROW_COUNT, COLUMN_COUNT))
        self.wait_for_ending("\n>")

    def read_screen(self):
        try:
            while True:
                self._stream.feed(self.child.read_nonblocking(4096, timeout=0))
        except (pexpect.TIMEOUT, pexpect.EOF):
            return "\n".join(line.rstrip() for line in self.screen.display).rstrip()

    def wait_for_ending(self, expected_text):
        try:
            wait_until(lambda: self.read_screen().endswith(expected_text))
        except AssertionError:
            pytest.fail(f"the screen does not end with {expected_text!r}:\n{self.read_screen()}")

    def type_keys(self, keys, expected_ending):
        self.child.send(keys)
        self.wait_for_ending(expected_ending)


@pytest.fixture
def terminal(alate):
    result = Terminal(alate)
    yield result
    result.child.close(force=True)


def test_multi_line_form_is_indented_recalled_and_edited(terminal):
    terminal.type_keys("(+ 1\r", "> (+ 1")
    terminal.type_keys("2)\r", "> (+ 1\n    2)\n3\n>")
    terminal.type_keys(UP, "3\n> (+ 1\n    2)")
    terminal.type_keys(f"{UP}{CTRL_E}{BACKSPACE}5\r", "> (+ 5\n    2)\n7\n>")


def test_history_outlives_the_session(alate, terminal):
    terminal.type_keys('(string-upcase "λ")\r', '"Λ"\n>')
    terminal.child.send(CTRL_D)
    terminal.child.expect(pexpect.EOF)
    assert terminal.child.wait() == 0
    Terminal(alate).type_keys(f"{UP}\r", '"Λ"\n>')


def test_completion_knows_built_ins_and_definitions(terminal):
    terminal.type_keys("(define volatility-scale 2) 0\r", "0\n>")
    terminal.type_keys("(list volat\t", "> (list volatility-scale")
    terminal.type_keys(" dataset-\t", "dataset-sum\n> (list volatility-scale dataset-")


def test_completion_lists_names_that_differ_within_a_multibyte_character(terminal):
    terminal.type_keys("(define greek-α 1) (define greek-β 2) 0\r", "0\n>")
    terminal.type_keys("greek-\t", "greek-β\n> greek-")


def test_interrupt_discards_input_or_stops_the_evaluation(terminal):
    terminal.type_keys("(define x 4) 0\r", "0\n>")
    terminal.type_keys("(unfinished", "(unfinished")
    terminal.type_keys(CTRL_C, "\n>")
    terminal.type_keys("(begin (display (* x 2)) (let loop () (loop)))\r", "\n8")
    terminal.type_keys(CTRL_C, "error: interrupted\n>")
    terminal.type_keys("(display x)\r", "\n4\n>")


def test_long_and_circular_results_are_printed_briefly(terminal):
    terminal.type_keys("(iota 1000000)\r", " ...)\n>")
    terminal.type_keys("(circular-list 1 2)\r", "#0=(1 2 . #0#)\n>")
    terminal.type_keys("(make-table '((size 1 20)))\r", "size\n   1\n  20\n>")


def test_slow_map_shows_a_progress_bar(terminal):
    terminal.type_keys("(parallel-map sleep '(0 0 0 600))\r", "] 3/4 tasks")
    terminal.type_keys(CTRL_C, "error: interrupted\n>")
    assert "tasks" not in terminal.read_screen()


def test_emacs_run_scheme(alate):
    script = f"""
        (progn
          (run-scheme "{EXECUTABLE} repl")
          (defun wait-for-ending (text)
            (while (not (string-suffix-p text (buffer-string))) (accept-process-output nil 0.1)))
          (wait-for-ending "> ")
          (with-temp-buffer
            (insert "(define (double x)\\n\\t(* x 2))\\n(double 21)")
            (scheme-send-region (point-min) (point-max)))
          (wait-for-ending "42\\n> ")
          (princ (buffer-string)))"""
    result = subprocess.run(["emacs", "--batch", "--quick", "--eval", script], check=True,
                            capture_output=True, text=True, env=alate.environment,
                            timeout=DEFAULT_TIMEOUT)
    assert result.stdout.splitlines()[1:] == ["> > 42", "> "]


def test_marked_paste_keeps_its_text_and_its_last_line_end_evaluates(terminal):
    paste = "(define (add car\tcdr)\r(+ car cdr))\r\n(add 1\t2)\r"
    terminal.type_keys(f"\x1b[200~{paste}\x1b[201~", "\n3\n>")


def test_history_file_that_is_not_regular_keeps_its_mode(alate):
    path = alate.create_path("history")
    os.mkfifo(path)
    path.chmod(0o644)
    alate.environment["ALATE_HISTORY_FILE"] = str(path)
    Terminal(alate).type_keys("(+ 1 2)\r", "\n3\n>")
    assert path.stat().st_mode & 0o777 == 0o644

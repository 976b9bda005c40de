# A form that Emacs sends to `alate repl` is evaluated as written, or
# raises. A line of over 4,095 bytes loses the rest of its text silently.
# The control puts each element on its own line.
# case: severity=1
import subprocess

from harness import ALATE, IS_CONTROL, check_condition, write_file

PRICE_COUNT = 1000
separator = "\n" if IS_CONTROL else " "
prices = separator.join(f"{100 + index}.25" for index in range(PRICE_COUNT))
path = write_file("prices.scm", f"(define prices\n  '({prices}\n    ))\n"
                                "(list 'count (length prices))\n")
script = f"""
    (progn
      (run-scheme "{ALATE} repl")
      (defun wait-for-text (pattern)
        (with-current-buffer "*scheme*"
          (while (not (string-match-p pattern (buffer-string))) (accept-process-output nil 0.1))))
      (wait-for-text "> ")
      (with-temp-buffer
        (insert-file-contents "{path}")
        (scheme-send-region (point-min) (point-max)))
      (wait-for-text "(count [0-9]+)\\\\|error")
      (princ (with-current-buffer "*scheme*" (buffer-string))))"""
output = subprocess.run(["emacs", "--batch", "--quick", "--eval", script], check=True,
                        capture_output=True, text=True, timeout=30).stdout
check_condition(f"(count {PRICE_COUNT})" in output or "error" in output,
                f"(count {PRICE_COUNT}) or an error", output)

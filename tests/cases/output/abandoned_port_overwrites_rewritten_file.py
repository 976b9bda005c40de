# A file that was written and closed without an error keeps its content. After an
# error inside `call-with-output-file`, the unreachable port keeps its buffer. A later collection,
# or the exit, writes it into the file that the corrected call has written meanwhile.
# In the control, the failed call has another path.
# case: severity=1
from harness import IS_CONTROL, TEMPORARY_DIRECTORY, check_equal, run_alate

first_path = "other.txt" if IS_CONTROL else "limits.txt"
result = run_alate("repl", input_text=f"""
(define (save-limits path limits)
  (call-with-output-file path
    (lambda (port) (for-each (lambda (limit) (format port "~a~%" (* 2 limit))) limits))))
(save-limits "{first_path}" '(111 222 #f))
(save-limits "limits.txt" '(100 200 300))
""")
check_equal("limits.txt", ["200", "400", "600"],
            (TEMPORARY_DIRECTORY / "limits.txt").read_text().split())

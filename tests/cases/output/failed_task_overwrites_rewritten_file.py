# A file that a program wrote and closed keeps its content. A task raises while it has the file
# open, and its caller handles the error by writing the file itself. The server's flush thread then
# writes the failed task's buffer over the new content. In the control, the task has another path.
# case: severity=1
from harness import IS_CONTROL, TEMPORARY_DIRECTORY, check_equal, run_alate

# The task's port is on the server for the first path, and on the client for the second.
for path in (TEMPORARY_DIRECTORY / "report.txt", "report.txt"):
    task_path = f"{path}.other" if IS_CONTROL else path
    result = run_alate("eval", "--nodes=1", "--threads=2", f"""
(define (write-report path text fails?)
  (call-with-output-file path
    (lambda (port) (display text port) (when fails? (error "bad input")))))
(define (rewrite-report index)
  (guard (raised ((error-object? raised) (write-report "{path}" "new" #f)))
    (await (async (lambda () (write-report "{task_path}" "old" #t)))))
  (sleep 0.1)
  (call-with-input-file "{path}" read-line))
(delete-duplicates (map rewrite-report (iota 10)))""")
    check_equal(f"the contents of {path}", '("new")', result.stdout.strip())

# A file that a program wrote and closed keeps its content. A task raises while it has the file
# open, and its caller handles the error by writing the file itself. The server's flush thread then
# writes the failed task's buffer over the new content. In the control, the task has another path.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

task_path = "other.txt" if IS_CONTROL else "report.txt"
result = run_alate("eval", "--nodes=1", "--threads=2", f"""
(define (write-report path text fails?)
  (call-with-output-file path
    (lambda (port) (display text port) (when fails? (error "bad input")))))
(define (rewrite-report index)
  (guard (raised ((error-object? raised) (write-report "report.txt" "new" #f)))
    (await (async (lambda () (write-report "{task_path}" "old" #t)))))
  (sleep 0.1)
  (call-with-input-file "report.txt" read-line))
(delete-duplicates (map rewrite-report (iota 10)))""")
check_equal("the contents of report.txt", '("new")', result.stdout.strip())

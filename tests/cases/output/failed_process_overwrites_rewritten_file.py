# A file that a program wrote and closed keeps its content. A process raises while it has the file
# open, and a process on another node then writes the file: after a `down`, after a message, or as
# a new process or task. In the control, the failed write has another path.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

failed_path = "other.txt" if IS_CONTROL else "report.txt"
result = run_alate("eval", "--nodes=1", "--threads=2", f"""
(define server (first (nodes)))
(define main (self))
(define (fail-report)
  (call-with-output-file "{failed_path}" (lambda (port) (display "old" port) (error "bad input"))))
(define (catch-failure) (guard (raised ((error-object? raised) #f)) (fail-report)))
(define (write-report) (call-with-output-file "report.txt" (lambda (port) (display "new" port))))
(define (list-contents rewrite-report)
  (delete-duplicates
    (list-tabulate 5 (lambda (index)
                       (rewrite-report)
                       (sleep 0.05)
                       (call-with-input-file "report.txt" read-line)))))
(map list-contents
     (list (lambda ()
             (let ((writer (spawn server (lambda () (recv) (fail-report)))))
               (monitor writer)
               (send writer 'start))
             (recv)
             (write-report))
           (lambda ()
             (spawn server (lambda () (catch-failure) (send main 'failed) (sleep 1)))
             (recv)
             (write-report))
           (lambda ()
             (catch-failure)
             (spawn server (lambda () (write-report) (send main 'written)))
             (recv))
           (lambda () (catch-failure) (await (async write-report)))))""")
check_equal("the contents of report.txt", '(("new") ("new") ("new") ("new"))',
            result.stdout.strip())

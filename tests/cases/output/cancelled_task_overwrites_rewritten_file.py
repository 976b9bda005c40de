# A file that a task wrote and closed keeps its content. A failed map cancels a task
# that has the file open. The server's next collection flushes that task's buffer over the file
# that the corrected map has written meanwhile. In the control, the failed map has another path.
# case: severity=1
from harness import IS_CONTROL, TEMPORARY_DIRECTORY, check_equal, run_alate

# The task's port is on the server for the first path, and on the client for the second.
for path in (TEMPORARY_DIRECTORY / "part.txt", "part.txt"):
    first_path = f"{path}.other" if IS_CONTROL else path
    result = run_alate("eval", "--nodes=1", "--threads=3", f"""
(define (write-part path text fails?)
  (parallel-map
   (lambda (index)
     (cond ((= index 1)
            (call-with-output-file path
              (lambda (port) (display text port) (when fails? (sleep 10)))))
           (fails? (sleep 1) (error "bad input"))))
   '(0 1)))
(guard (raised ((error-object? raised) #f)) (write-part "{first_path}" "old" #t))
(write-part "{path}" "new" #f)
(await (async (lambda () (collect-garbage) (sleep 4))))
(call-with-input-file "{path}" read-line)""")
    check_equal(path, '"new"', result.stdout.strip())

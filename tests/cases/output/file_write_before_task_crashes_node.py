# Processes that each write a line to their own file before each task do not crash their node.
# The control writes to string ports.
# case: severity=1 sanitized
from harness import IS_CONTROL, check_equal, run_alate, write_file

OPEN_PORT = "(open-output-string)" if IS_CONTROL else '(open-output-file (format "~a.log" index))'
program = write_file("log_tasks.scm", f"""
(define parent (self))
(define (log-tasks index)
  (let ((port {OPEN_PORT}))
    (do ((step 0 (+ step 1))) ((= step 1500))
      (write-string (format "step ~a\\n" step) port)
      (await (async (lambda () step))))
    (close-port port)
    (send parent 'done)))
(for-each (lambda (index) (spawn-link (lambda () (log-tasks index)))) (iota 8))
(for-each (lambda (index) (recv)) (iota 8))
(display "done")
""")
for _ in range(5):
    result = run_alate("run", "--nodes=2", "--threads=2", program.name)
    check_equal("the exit status and output", (0, "done"), (result.returncode, result.stdout))

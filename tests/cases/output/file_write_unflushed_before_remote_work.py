# File output must reach the file before a later spawn, job or migration lets another node read it.
# The control calls flush-output-port.
# case: severity=3
from harness import IS_CONTROL, PRELUDE, TEMPORARY_DIRECTORY, check_equal, run_alate

result = run_alate("eval", "--nodes=2", PRELUDE + f"""
  (define first-node (car (nodes)))
  (define second-node (cadr (nodes)))
  (define (write-text port) (write-string "x" port) {"(flush-output-port port)" * IS_CONTROL})
  (define (read-text path) (call-with-input-file path read-line))
  (define (count-empty-reads prefix write-and-read)
    (count (lambda (index)
             (eof-object? (write-and-read (format #f "{TEMPORARY_DIRECTORY}/~a~a" prefix index))))
           (iota 50)))
  (list (count-empty-reads "proxy" (lambda (path)
          (let ((port (open-output-file path)))
            (run-on-node second-node (lambda ()
              (write-text port)
              (run-on-node first-node (lambda () (read-text path))))))))
        (count-empty-reads "job" (lambda (path)
          (write-text (open-output-file path))
          (job-submit path (lambda () (read-text path)))
          (job-result path)))
        (count-empty-reads "migration" (lambda (path)
          (run-on-node second-node (lambda ()
            (write-text (open-output-file path))
            (migrate! first-node)
            (read-text path))))))""")
check_equal("empty reads of 50 (proxy job migration)", "(0 0 0)", result.stdout.strip())

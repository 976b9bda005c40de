# File output must reach the file before another local process, which the writer has told, lets
# another node read it.
# case: severity=3
from harness import PRELUDE, check_equal, run_alate

result = run_alate("eval", "--nodes=1", PRELUDE + """
  (define parent (self))
  (define (write-and-read path)
    (spawn (current-node) (lambda ()
                            (write-string "x" (open-output-file path))
                            (send parent 'written)
                            (recv)))
    (recv)
    (run-on-node (car (nodes)) (lambda () (call-with-input-file path read-line))))
  (count (lambda (index) (eof-object? (write-and-read (format #f "file~a" index)))) (iota 50))""")
check_equal("empty reads of 50", "0", result.stdout.strip())

# An update is atomic if its operand only prints the cell to the console, also if the operand
# formats other data with a string port. The control uses `number->string`.
# case: severity=2
from harness import IS_CONTROL, check_equal, run_alate, write_file

FORMAT_BODY = "(number->string item)" if IS_CONTROL else """
  (let ((port (open-output-string))) (write item port) (get-output-string port))"""
path = write_file("sizes.scm", f"""
(define total 0)
(define (format-item item) {FORMAT_BODY})
(define (compute-size item)
  (when (> total 1000) (display "the total is high"))
  (sleep 0.02)
  (string-length (format-item item)))
(parallel-map (lambda (item) (set! total (+ total (compute-size item)))) (iota 20))
(write total)
""")
check_equal("the total", "30", run_alate("run", "--nodes=2", path).stdout.strip())

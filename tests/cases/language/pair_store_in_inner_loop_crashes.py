# A vectorized loop whose inner loop calls `set-cdr!` gives the interpreter's result.
# The control turns the vectorizer off.
# case: sanitized severity=1
import os

from harness import IS_CONTROL, check_equal, run_alate, write_file

program = write_file("program.scm", """
(define totals (vector-map (lambda (name) (cons name 0.0)) #(a b c d e f g h)))
(define (compute-loss scenario book) (floor (* 100.0 (exp (sin (* 0.001 (+ scenario book)))))))
(do ((scenario 0 (+ scenario 1))) ((= scenario 300000))
  (do ((book 0 (+ book 1))) ((= book 8))
    (let ((entry (vector-ref totals book)))
      (set-cdr! entry (+ (cdr entry) (compute-loss scenario book))))))
(write (vector-ref totals 0))
""")
if IS_CONTROL:
    os.environ["ALATE_LOOPS"] = "off"
result = run_alate("run", program)
check_equal("(exit status, output)", (0, "(a . 37942956.0)"), (result.returncode, result.stdout))

# A procedure compiles and runs if it calls a local validator twice, the second time on an
# assigned variable that is bound after the first call. The control omits the second call.
# case: sanitized severity=1
from harness import IS_CONTROL, check_equal, run_alate, write_file

program = write_file("program.scm", f"""
(define (compute-price spot)
  (define (check-positive value)
    (when (negative? value) (error "negative value" value)))
  (check-positive spot)
  (let ((price 0))
    (set! price (* 2 spot))
    {"" if IS_CONTROL else "(check-positive price)"}
    price))
(display (compute-price 21))
""")
result = run_alate("run", program)
check_equal("(exit status, output)", (0, "42"), (result.returncode, result.stdout))

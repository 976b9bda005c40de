# A procedure with 2,000 dependent definitions, each passed to a procedure that sends it, compiles.
# The control displays the values instead of sending them.
# case: severity=3
from harness import IS_CONTROL, check_equal, run_alate, write_file

STEP_COUNT = 2000
steps = "".join(f"""
  (define balance-{index} (+ balance-{index - 1} coupon fee tax))
  (report-step balance-{index - 1} balance-{index} (- balance-{index} balance-{index - 1}))"""
                for index in range(1, STEP_COUNT + 1))
path = write_file("model.scm", f"""
(define coupon 0) (define fee 0) (define tax 0)
(set! coupon 1) (set! fee 1) (set! tax 1)
(define (report-step old new change)
  (let ((row (list old new change)))
    {"(display row (open-output-string))" if IS_CONTROL else "(send (self) row)"}))
(define (run-model balance-0) {steps} balance-{STEP_COUNT})
(display (run-model 0))""")
check_equal("output", str(3 * STEP_COUNT), run_alate("run", path).stdout.strip())

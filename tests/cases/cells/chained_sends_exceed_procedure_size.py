# A procedure with 1,000 dependent definitions compiles if it sends each, or gives each to a task.
# The control has 100.
# case: severity=3
from harness import IS_CONTROL, check_equal, run_alate, write_file

STEP_COUNT = 100 if IS_CONTROL else 1000
for statement in ("(send (self) balance-{})", "(await (async (lambda () balance-{})))"):
    steps = "".join(f"(define balance-{index} (+ balance-{index - 1} fee))"
                    + statement.format(index) for index in range(1, STEP_COUNT + 1))
    path = write_file("model.scm", f"""
(define fee 0)
(set! fee 1)
(define (run-model balance-0) {steps} balance-{STEP_COUNT})
(display (run-model 0))""")
    check_equal("output", str(STEP_COUNT), run_alate("run", path).stdout.strip())

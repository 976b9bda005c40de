# A procedure with 600 dependent definitions, each followed by a guarded call of a setter, compiles.
# case: severity=3
from harness import IS_CONTROL, check_equal, run_alate, write_file

action = "#t" if IS_CONTROL else "(reset-count!)"
steps = "\n".join(f"(define v{index + 1} (combine v{index} v{index // 2})) "
                  f"(when (> v{index} 0) {action})"
                  for index in range(600))
path = write_file("main.scm", f"""(define count 0)
(define (reset-count!) (set! count 0))
(define (run-steps combine v0) {steps} v600)
(display (run-steps max 1))""")
check_equal("the output", "1", run_alate("run", path).stdout.strip())

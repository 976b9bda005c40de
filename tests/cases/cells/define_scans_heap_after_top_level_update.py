# A finished top-level update leaves no closure, so a later definition of its operand's callee has
# nothing to compile again and needs no search of the heap. The control omits that update.
# case: severity=3
import time

from harness import ALATE, IS_CONTROL, Client, check_condition

client = Client([ALATE, "repl"])
client.run_setup("""(define rows (map list (iota 3000000)))
                    (define total 0) (define floor-fee 0) (define cap-fee 9)
                    (define (compute-fee size) size)""")
if not IS_CONTROL:
    client.evaluate_source("(set! total (+ total (compute-fee 1)))")
client.run_setup("(define (compute-fee size) (* total 0.01))")
start_time = time.monotonic()
for name in ["floor-fee", "cap-fee"] * 3:
    client.run_setup(f"(define (compute-fee size) (+ {name} (* total 0.01)))")
seconds = time.monotonic() - start_time
check_condition(seconds < 1, "six definitions in under 1 s", f"{seconds:.1f} s")

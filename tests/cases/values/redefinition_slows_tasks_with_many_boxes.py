# After the redefinition of a number, a task that captures 50,000 boxes of numbers starts as fast as
# before. The control defines another name.
# case: exclusive severity=3
import time

from harness import ALATE, IS_CONTROL, Client, check_condition


def measure_seconds() -> float:
    start = time.monotonic()
    client.run_setup("(run-tasks)", timeout=60)
    return time.monotonic() - start


client = Client([ALATE, "repl"])
client.run_setup("""
(define positions (list->vector (map box (iota 50000))))
(define shock 1)
(define (compute-value index) (* shock (unbox (vector-ref positions index))))
(define (run-tasks)
  (do ((index 0 (+ index 1))) ((= index 500)) (await (async (lambda () (compute-value index))))))
(run-tasks)""")
baseline_seconds = measure_seconds()
client.run_setup("(define other 2)" if IS_CONTROL else "(define shock 2)")
seconds = measure_seconds()
max_seconds = 10 * baseline_seconds + 0.3
check_condition(seconds <= max_seconds, f"at most {max_seconds:.2f} s", f"{seconds:.2f} s")

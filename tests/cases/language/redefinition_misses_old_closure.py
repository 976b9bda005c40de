# Defining a built-in's name affects the closures that top-level variables reach, however
# much code the session has loaded since they were made. A warning is accepted instead.
# case: severity=1
from pathlib import Path

from harness import IS_CONTROL, check_condition, run_alate

LOAD_COUNT = 1 if IS_CONTROL else 40
load_forms = "".join(f'(load "{Path("examples/risk", name).resolve()}")\n'
                     for name in ("pricing.scm", "market.scm", "simulation.scm"))
output = run_alate("repl", input_text=f"""
(define pricers (make-hash-table))
(hash-table-set! pricers 'bond (lambda (price) (round price)))
{load_forms * LOAD_COUNT}
(define (round number) (floor (+ number 0.5)))
((hash-table-ref pricers 'bond) 2.5)
""").stdout.strip()
check_condition(output == "3.0" or "warning" in output, "3.0 or a warning", output)

# Definitions survive an error. A `define` whose value expression raises leaves the name,
# and the procedures that use it, as they were, also if the name was imported.
# case: severity=2
from harness import IS_CONTROL, check_condition, run_alate, write_file

write_file("desk/market.sld", """
(define-library (desk market) (export rate) (import (scheme base)) (begin (define rate 5)))
""")
first_form = "(define rate 5)" if IS_CONTROL else "(import (desk market))"
output = run_alate("repl", input_text=f"""
{first_form}
(define (compute-price) (* 100 rate))
(define rate (call-with-input-file "missing.txt" read))
(compute-price)
""").stdout
check_condition(output.split()[-1] == "500", "500 after the error",
                [line for line in output.splitlines() if line.startswith("error")])

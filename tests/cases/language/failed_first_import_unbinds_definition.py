# The REPL's definitions survive the first import of a library whose body raises.
# case: severity=3
from harness import IS_CONTROL, check_equal, run_alate, write_file

NAME = "other-rate" if IS_CONTROL else "rate"
write_file("desk/market.sld", f"""
(define-library (desk market) (export {NAME}) (import (alate))
  (begin (define {NAME} (read-json "missing.json"))))""")
output = run_alate("repl", input_text="""
(define rate 5)
(define (get-rate) rate)
(import (desk market))
(guard (raised (#t (error-object-message raised))) (get-rate))""").stdout
check_equal("(get-rate)", "5", output.splitlines()[-1])

# A library's body raises before it redefines `compute-interest` as a constant. The previous export
# stays, so an update that depends on it is checked. The control does not import it again.
# case: severity=1
from pathlib import Path

from harness import ALATE, IS_CONTROL, Client, check_condition, write_file

LIBRARY = """(define-library (interest) (export balance compute-interest)
  (import (alate)) (begin (define balance (box 1)) {}))"""
path = Path(write_file("interest.sld", LIBRARY.format(
    "(define (compute-interest) (let ((amount (unbox balance))) (sleep 0.05) amount))")))
client = Client([ALATE, "repl", "--nodes=2"])
client.run_setup(f'(load "{path}")')
client.run_setup("(import (interest))")
if not IS_CONTROL:
    path.write_text(LIBRARY.format('(error "no rates") (define (compute-interest) 1)'))
    print(client.evaluate_source(f'(begin (load "{path}") (import (interest)))'))
result = client.evaluate_source("""(guard (raised (#t 'raised))
  (parallel-map (lambda (index) (set-box! balance (+ (unbox balance) (compute-interest)))) (iota 6))
  (unbox balance))""")
check_condition(result in ("64", "raised"), "64 or an error from six doublings", result)

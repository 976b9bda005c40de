# An update that is entered after a file raised before it redefined `compute-interest` is checked.
# The control does not load the file.
# case: severity=1
from harness import ALATE, IS_CONTROL, Client, check_condition, write_file

path = write_file("flat-interest.scm", """(define rates (read-csv "missing-rates.csv"))
(define (compute-interest) 1)""")
client = Client([ALATE, "repl", "--nodes=2"])
for source in ("(define balance 1)",
               "(define (compute-interest) (let ((amount balance)) (sleep 0.05) amount))"):
    client.run_setup(source)
if not IS_CONTROL:
    print(client.evaluate_source(f'(load "{path}")'))
client.run_setup("(define (accrue!) (set! balance (+ balance (compute-interest))))")
result = client.evaluate_source("""(guard (raised (#t 'raised))
  (parallel-map (lambda (index) (accrue!)) (iota 6))
  balance)""")
check_condition(result in ("64", "raised"), "64 or an error from six doublings", result)

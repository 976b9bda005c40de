# An update that `eval` compiles after a failed `load` in the same input is checked. The control
# does not load the file.
# case: severity=1
from harness import ALATE, IS_CONTROL, Client, check_condition, write_file

path = write_file("flat-interest.scm", '(error "no rates") (define (compute-interest) 1)')
client = Client([ALATE, "repl", "--nodes=2"])
client.run_setup("(define balance 1)")
client.run_setup("(define (compute-interest) (let ((amount balance)) (sleep 0.05) amount))")
load = "#f" if IS_CONTROL else f'(guard (raised (#t #f)) (load "{path}"))'
result = client.evaluate_source(f"""(guard (raised (#t 'raised))
  {load}
  (eval '(parallel-map (lambda (index) (set! balance (+ balance (compute-interest)))) (iota 6))
        (interaction-environment))
  balance)""")
check_condition(result in ("64", "raised"), "64 or an error from six doublings", result)

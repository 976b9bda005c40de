# TASK11 (docs/tasks.md): `memoize` repeats a call if a variable that its procedure or its
# arguments use has changed, also by its first `define`, after a `guard` has handled the error for
# the unbound name. In the control, the variable has an earlier definition.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

FIRST_DEFINITION = "(define spread 0)" if IS_CONTROL else ""
result = run_alate("repl", input_text=f"""
  {FIRST_DEFINITION}
  (define (compute-rate) (+ 5 (guard (condition (#t 0)) spread)))
  (define compute-price (memoize (lambda (quantity) (* quantity (compute-rate)))))
  (define apply-model (memoize (lambda (model) (model))))
  (list (compute-price 100) (apply-model compute-rate))
  (define spread 1)
  (list (compute-price 100) (apply-model compute-rate))""")
check_equal("the results before and after the definition", ["(500 5)", "(600 6)"],
            result.stdout.splitlines())

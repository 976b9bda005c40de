# TASK11 (docs/tasks.md): "A redefinition of a name that `proc` uses empties the cache", also if
# `proc` uses it through a procedure in an assigned variable that a task has captured. The control
# runs no task, so the variable stays private.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

TASK = "" if IS_CONTROL else "(define result (await (async (lambda () (model)))))"
result = run_alate("repl", "--nodes=1", input_text=f"""
  (define (get-rate) 5)
  (define model #f)
  (set! model (lambda () (get-rate)))
  (define (compute-price quantity) (* quantity (model)))
  (define compute-cached-price (memoize compute-price))
  {TASK}
  (compute-cached-price 100)
  (define (get-rate) 6)
  (compute-price 100)
  (compute-cached-price 100)""")
check_equal("the cached price, and the direct and the cached price after the redefinition",
            ["500", "600", "600"], result.stdout.splitlines())

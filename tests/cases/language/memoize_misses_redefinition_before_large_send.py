# TASK11 (docs/tasks.md): "A redefinition of a name that `proc` uses empties the cache", also if a
# task captures the large book of closures that `proc` reaches before the next call.
# docs/sending.md: "The size changes only the costs." The control has a small book.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

result = run_alate("repl", "--nodes=1", input_text=f"""
  (define rate 1)
  (define (make-trade notional) (lambda () (* notional rate)))
  (define book (map make-trade (iota {100 if IS_CONTROL else 60000} 100)))
  (define (compute-price index) ((list-ref book index)))
  (define compute-cached-price (memoize compute-price))
  (compute-cached-price 0)
  (define rate 2)
  (await (async (lambda () (compute-price 0))))
  (compute-cached-price 0)""")
check_equal("the cached price, and the task's and the cached price after the redefinition",
            ["100", "200", "200"], result.stdout.splitlines())

# docs/repl.md: the REPL evaluates each form, and definitions survive an error. A procedure has a
# recursive memoized helper and assigns a top-level variable. After it has been passed to `map`,
# the REPL still evaluates forms. The control calls it by name.
# case: severity=2
from harness import IS_CONTROL, check_equal, run_alate

USE = "(list (compute-price 10))" if IS_CONTROL else "(map compute-price '(10))"
result = run_alate("repl", input_text=f"""
  (define last-price #f)
  (define (compute-price step-count)
    (define compute-value
      (memoize (lambda (step) (if (= step step-count) 1 (* 2 (compute-value (+ step 1)))))))
    (set! last-price (compute-value 0))
    last-price)
  {USE}
  (+ 1 2)
  (define (compute-price step-count) 0)
  (+ 3 4)""")
check_equal("the results", ["(1024)", "3", "7"], result.stdout.splitlines())

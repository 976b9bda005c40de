# Redefining a procedure at the REPL does not expand its callers again, so they keep the macros that
# they were defined with. The control stores a computed value in the callers, not a literal.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

initial_value = "(- size size)" if IS_CONTROL else "0"
result = run_alate("repl", input_text=f"""
  (define total 0)
  (define-syntax fee (syntax-rules () ((_) 1)))
  (define (check-size size) #t)
  (define (book! size) (check-size size) (set! total {initial_value}) (fee))
  (define-syntax fee (syntax-rules () ((_) 2)))
  (book! 1)
  (define (check-size size) (when (> size 5) (error "size exceeds the limit" size)))
  (book! 1)

  (define-syntax scale (syntax-rules () ((_ size) size)))
  (define (check-limit size) 'old)
  (define (reset! size) (check-limit size) (set! total {initial_value}) (scale size))
  (define-syntax scale (syntax-rules () ((_ size factor) (* size factor))))
  (define (check-limit size) (if (> size 5) (error "size exceeds the limit" size) 'new))
  (check-limit 1)""")
check_equal("the results", "1 1 new", " ".join(result.stdout.split()))

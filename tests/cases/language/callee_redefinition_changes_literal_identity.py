"""Redefining a callee does not change the identity of its caller's literals."""
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

new_body = "2" if IS_CONTROL else '(when is-busy (error "busy"))'
result = run_alate("repl", input_text=f"""
(define is-busy #f)
(define (check-state) 1)
(define (find-price name)
  (check-state)
  (set! is-busy #f)
  (if (eq? name 'acme) 101.5 '(missing)))
(define missing (find-price #f))
(define (check-state) {new_body})
(eq? (find-price 'globex) missing)
""")
check_equal("(eq? (find-price 'globex) missing)", "#t", result.stdout.strip())

"""An import that failed does not change what names mean once its process has migrated."""
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate, write_file

write_file("rates.sld", """(define-library (rates) (export get-rate) (import (scheme base))
  (begin (define (get-rate) 2)))""")
write_file("fees.sld", """(define-library (fees) (export get-fee) (import (scheme base) (rates))
  (begin (define (get-fee) (* 10 (get-rate)))))""")
first_form = "#t" if IS_CONTROL else "(import (only (rates) get-raet))"
result = run_alate("eval", "--nodes=2", f"""
  (define (evaluate-form form)
    (guard (raised (#t (error-object-message raised))) (eval form (interaction-environment))))
  (await (async 'n0 (lambda ()
                      (evaluate-form '{first_form})
                      (evaluate-form '(import (fees)))
                      (let ((fee (evaluate-form '(get-fee))))
                        (migrate! 'n1)
                        (list fee (evaluate-form '(get-fee)) (evaluate-form '(+ 1 2)))))))""")
check_equal("the results before and after the migration", "(20 20 3)", result.stdout.strip())

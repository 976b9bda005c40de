# A reimport raises if an unchanged macro names an assigned import that is now another variable,
# since existing expansions would keep the previous one. In the control, the variable does not move.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

UTIL = """(define-library (util) (export total) (import (scheme base)) (begin (define total 0)))"""
FEES = """(define-library (fees) (export add-fee!) (import (scheme base)) {}
  (begin (define-syntax add-fee!
           (syntax-rules () ((_ fee) (begin (set! total (+ total fee)) total))))))
  (import (fees))"""
NEW_FEES = FEES.format("(import (util))" if IS_CONTROL else "(begin (define total 100))")

for reloaded_import in ["", UTIL]:
    result = run_alate("repl", input_text=f"""
      {UTIL} {FEES.format("(import (util))")}
      (define (book-trade!) (add-fee! 5))
      {reloaded_import} {NEW_FEES}
      (let* ((first (book-trade!)) (second (add-fee! 5))) (list first second (book-trade!)))""")
    check_equal("the totals", "(5 10 15)", result.stdout.strip().splitlines()[-1])
    check_equal("whether the reload raised", not IS_CONTROL,
                "cannot reload (fees)" in result.stdout)

# A `define` does not change which objects are `eq?`. Two shared variables hold the same records,
# each with a procedure that uses the redefined name. The control does not share the variables.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate

output = run_alate("repl", "--nodes=2", input_text=f"""
(define-record-type instrument (make-instrument name pricer) instrument?
  (name get-name) (pricer get-pricer))
(define (get-rate) 1)
(define instruments '())
(define positions '())
(define (add-position! name quantity)
  (let ((instrument (make-instrument name (lambda () (get-rate)))))
    (set! instruments (cons instrument instruments))
    (set! positions (cons (cons instrument quantity) positions))))
(add-position! 'bond 10)
(add-position! 'swap 20)
(define (get-quantity instrument) (cond ((assq instrument positions) => cdr) (else 0)))
(define (sum-quantities) (apply + (map get-quantity instruments)))
(define before {"(sum-quantities)" if IS_CONTROL else "(await (async sum-quantities))"})
(define (get-rate) 2)
(list before (sum-quantities) (await (async sum-quantities)))
""").stdout.strip()
check_condition(output.endswith("(30 30 30)"),
                "(30 30 30)", output)

;; A literal that one send reaches through data, and through code in nested frozen values, is one
;; object at the receiver. The control freezes once.
;; case: nodes=2 severity=1
(define inner (freeze (cons (lambda () '(missing)) (iota 1000))))
(define is-control (get-environment-variable "CASE_CONTROL"))
(define outer (if is-control (list inner) (freeze (cons inner (iota 1000)))))
(define prices (list 101 ((caar outer)) 99))
(define (count-missing) (count (lambda (price) (eq? price ((caar outer)))) prices))

(define expected (count-missing))
(define actual (await (async count-missing)))
(format #t "expected: ~s~%actual: ~s~%" expected actual)
(exit (eqv? actual expected))

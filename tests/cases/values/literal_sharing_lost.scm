;; A literal that one send reaches twice, through the code of a procedure and through
;; data, is one object at the receiver, so the closure returns what it returns at the sender.
;; case: nodes=2 severity=1
(define missing-constant '(missing))
(define get-missing
  (if (get-environment-variable "CASE_CONTROL") (lambda () missing-constant) (lambda () '(missing))))
(define prices (list 101 (get-missing) 99))
(define (count-missing) (count (lambda (price) (eq? price (get-missing))) prices))

(define expected (count-missing))
(define actual (await (async count-missing)))
(unless (eqv? actual expected)
  (format #t "expected: ~s~%actual: ~s~%" expected actual)
  (exit 1))

;; Arguments are evaluated from left to right. Only an atomic update reads its own cell last,
;; and a store of one box's content into another box is not an atomic update.
;; The control binds the value to a variable first.
;; case: severity=1
(define balance (box 100))
(define spent (box 0))
(define (withdraw-amount! amount)
  (set-box! balance (- (unbox balance) amount))
  (unbox balance))
(if (get-environment-variable "CASE_CONTROL")
    (let ((difference (- (unbox balance) (withdraw-amount! 30)))) (set-box! spent difference))
    (set-box! spent (- (unbox balance) (withdraw-amount! 30))))
(format #t "expected: 30~%actual: ~s~%" (unbox spent))
(exit (= (unbox spent) 30))

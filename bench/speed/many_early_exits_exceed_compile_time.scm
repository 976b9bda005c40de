;; A procedure with 12,000 early exits, each in its own `let` and followed by a store to a variable
;; that it tests, compiles within the limit of 10 s, as in 0.3.0. The race checks add about 280
;; expressions per exit. The control has 1,000 exits.
;; case: severity=3
(define exit-count (if (get-environment-variable "CASE_CONTROL") 1000 12000))
(define total 0)
(define (set-total! value) (set! total value))
(define setters (list set-total!))
(define (make-step index)
  `(let ((value (compute ,index)))
     (when (< value total) (error "below the total:" value))
     (set-total! value)))
(define count-up! (eval `(lambda (compute) ,@(map make-step (iota exit-count)) total)))
(exit (= (count-up! values) (- exit-count 1)))

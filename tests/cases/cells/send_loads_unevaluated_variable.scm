;; A variable in a branch that is not evaluated need not be defined yet, also inside a message. The
;; control binds the message in another procedure.
;; case: severity=1 nodes=1
(define is-control? (get-environment-variable "CASE_CONTROL"))
(define (send-value value) (send (self) value))
(define (report-progress is-started?)
  (if is-control?
      (send-value (if is-started? (unbox progress) 'starting))
      (send (self) (if is-started? (unbox progress) 'starting)))
  (recv))
(define first-report (guard (raised (#t (error-object-message raised))) (report-progress #f)))
(define progress (box 0))
(define actual (list first-report (report-progress #t)))
(format #t "expected: (starting 0)~%actual: ~s~%" actual)
(exit (equal? actual '(starting 0)))

;; A store that depends, through a local variable, on the content that box-add! returned
;; raises, or is atomic, if another process wrote the box in between.
;; case: nodes=2 severity=1
(define is-control (get-environment-variable "CASE_CONTROL"))
(define total (box 0))
(define (get-total) (unbox total))
(define (add-hundred!) (box-add! total 100))
(define (add-one! do-other-work)
  (let ((new-total (box-add! total 1)))
    (do-other-work)
    (set-box! total (min new-total 1000))))

(define writer
  (spawn (first (nodes)) (lambda () (recv (('call from _) (reply from (add-hundred!)))))))
(define (wait-for-writer) (call writer 'write))
(when is-control (wait-for-writer))
;; box-add! has been applied also if the store raises.
(guard (raised ((and (error-object? raised) (not is-control)) #f))
  (add-one! (if is-control (lambda () #f) wait-for-writer)))
(unless (eqv? (get-total) 101)
  (format #t "expected: a total of 101~%actual: ~s~%" (get-total))
  (exit 1))

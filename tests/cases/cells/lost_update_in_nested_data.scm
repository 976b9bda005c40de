;; A store that depends on a read of its variable through a row of a local matrix raises, or
;; is atomic, if another process wrote the variable in between.
;; case: nodes=2 severity=1
(define is-control (get-environment-variable "CASE_CONTROL"))
(define totals (vector (vector 0)))
(define (get-total) (vector-ref (vector-ref totals 0) 0))
(define (add-hundred!) (set! totals (vector (vector (+ (get-total) 100)))))
(define (add-one! do-other-work)
  (let ((new-totals (vector (make-vector 1))))
    (vector-set! (vector-ref new-totals 0) 0 (+ (vector-ref (vector-ref totals 0) 0) 1))
    (do-other-work)
    (set! totals new-totals)))

(define writer
  (spawn (first (nodes)) (lambda () (recv (('call from _) (reply from (add-hundred!)))))))
(define (wait-for-writer) (call writer 'write))
(when is-control (wait-for-writer))
(define is-stored
  (guard (raised ((error-object? raised) #f))
    (add-one! (if is-control (lambda () #f) wait-for-writer))
    #t))
(define expected (if is-stored 101 100))
(unless (eqv? (get-total) expected)
  (format #t "expected: a total of 101, or an error and a total of 100~%actual: ~s~%" (get-total))
  (exit 1))

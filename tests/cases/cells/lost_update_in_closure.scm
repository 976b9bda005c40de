;; A store that depends on a read of its variable through a local variable raises, or is
;; atomic, if another process wrote in between, also if the store is in a lambda that is an argument.
;; case: nodes=2 severity=1
(define is-control (get-environment-variable "CASE_CONTROL"))
(define total 0)
(define (get-total) total)
(define (add-hundred!) (set! total (+ total 100)))
(define (call-with-timer thunk)
  (let ((start-time (current-second))) (thunk) (- (current-second) start-time)))
(define (add-one! do-other-work)
  (let ((old-total total))
    (do-other-work)
    (call-with-timer (lambda () (set! total (+ old-total 1))))))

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

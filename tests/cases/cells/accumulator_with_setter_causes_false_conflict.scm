;; An accumulator that reads its cell just before it calls the setter loses no update, whatever the
;; computation of its operand read. Only one process runs at a time. The control has `set!` in place
;; of the setter.
;; case: severity=3
(define total 0)
(define (get-total) total)
(define (set-total! value) (set! total value))
(define (add-with-setter! amount) (set-total! (+ (get-total) amount)))
(define (add-directly! amount) (set! total (+ (get-total) amount)))
(define (run-batch)
  (format #t "total so far: ~a~%" (get-total))
  (await (async (lambda () (add-directly! 100))))
  5)
(await (async get-total))
(define actual
  (guard (raised ((error-object? raised) (error-object-message raised)))
    (if (get-environment-variable "CASE_CONTROL")
        (add-directly! (run-batch))
        (add-with-setter! (run-batch)))
    total))
(format #t "expected: 105~%actual: ~a~%" actual)
(exit (eqv? actual 105))

;; Tasks may overwrite a status variable that was only printed while the list of their map was made.
;; The control prints no timestamp.
;; case: severity=3
(define status "idle")
(define (log-with-time text) (format #t "[~a ~a] ~a~%" (current-second) status text))
(define (log-without-time text) (format #t "[~a] ~a~%" status text))
(define (load-trades) (log-with-time "loading") (iota 20))
(define (load-control-trades) (log-without-time "loading") (iota 20))
(define (price-trade trade) (set! status (format #f "pricing ~a" trade)) (* trade trade))
(define (price-trades)
  (if (get-environment-variable "CASE_CONTROL")
      (parallel-map price-trade (load-control-trades))
      (parallel-map price-trade (load-trades))))
(define actual
  (guard (raised ((error-object? raised) (error-object-message raised)))
    (price-trades)
    (length (price-trades))))
(format #t "expected: 20~%actual: ~a~%" actual)
(exit (eqv? actual 20))

;; TASK11 (docs/tasks.md): `memoize` repeats a call if the value of a parameter that its arguments
;; reach has changed, or if they reach a port other than console output. That includes the
;; parameter `current-input-port`. The control uses a parameter of its own.
;; case: severity=1
(define is-control (get-environment-variable "CASE_CONTROL"))
(define own-port (make-parameter #f))
(define (read-price) (read (current-input-port)))
(define (read-own-price) (read (own-port)))
(define load-price (memoize (lambda (reader) (reader))))

(define (parse-price text)
  (if is-control
      (parameterize ((own-port (open-input-string text))) (load-price read-own-price))
      (parameterize ((current-input-port (open-input-string text))) (load-price read-price))))
(define actual (map-in-order parse-price '("100" "200")))
(format #t "expected: (100 200)~%actual: ~a~%" actual)
(exit (equal? actual '(100 200)))

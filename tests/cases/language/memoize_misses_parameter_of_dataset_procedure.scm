;; TASK11 (docs/tasks.md): `memoize` repeats a call if the value of a parameter that its arguments
;; reach has changed, also if the argument is a procedure from a dataset. The control passes the
;; task's captured copy of the same procedure.
;; case: nodes=1 severity=1
(define is-control (get-environment-variable "CASE_CONTROL"))
(define (check-equal description expected actual)
  (unless (equal? actual expected)
    (format #t "expected: ~a ~s~%actual: ~s~%" description expected actual)
    (exit 1)))

(define rate-shift (make-parameter 0))
(define (compute-rate) (+ 5 (rate-shift)))
(define compute-price (memoize (lambda (model) (* 100 (model)))))
(dataset-put! 'model compute-rate)

(define (list-prices stored-model)
  (let ((model (if is-control compute-rate stored-model)))
    (map-in-order (lambda (shift) (parameterize ((rate-shift shift)) (compute-price model)))
                  '(0 1 2))))
(check-equal "the prices" '((500 600 700)) (dataset-map list-prices '(model)))

;; After a variable that holds a procedure has been sent, the owner's write to top-level
;; data that the procedure reads either raises a read-only error or is seen through the variable.
;; case: nodes=2 severity=1
(define rates (vector 5))
(define (compute-price quantity) (* quantity (vector-ref rates 0)))
(define model #f)
(set! model compute-price)

(define map-procedure (if (get-environment-variable "CASE_CONTROL") map parallel-map))
(map-procedure (lambda (quantity) (model quantity)) '(1 2))

(define is-written (guard (raised ((read-only-error? raised) #f)) (vector-set! rates 0 7) #t))
(define expected (make-list 3 (if is-written 700 500)))
(define actual
  (cons* (compute-price 100) (model 100) (map-procedure (lambda (quantity) (model quantity)) '(100))))
(unless (equal? actual expected)
  (format #t "expected: ~s from compute-price, from model and from the map~%actual: ~s~%"
          expected actual)
  (exit 1))

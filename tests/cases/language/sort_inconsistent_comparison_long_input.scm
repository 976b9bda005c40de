;; A sort of any length raises instead of returning a result that is out of order.
;; case: severity=3
(define tolerance (if (get-environment-variable "CASE_CONTROL") 0 1.5))
(define (is-less? left right) (< (+ left tolerance) right))
(define (is-in-order? items)
  (or (null? items)
      (and (not (any (lambda (later) (is-less? later (car items))) (cdr items)))
           (is-in-order? (cdr items)))))
(define actual
  (guard (raised ((error-object? raised) 'error))
    (sort (append '(1 4 5 4 3) (iota 20 10 10)) is-less?)))
(format #t "expected: an error, or 3 before 5~%actual: ~s~%" actual)
(exit (or (eq? actual 'error) (is-in-order? actual)))

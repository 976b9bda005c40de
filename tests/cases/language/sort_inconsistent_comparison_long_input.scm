;; With a comparison that is not a strict weak order, a long sort raises or returns a permutation of its
;; input in which no element is less than its predecessor. The control's comparison is consistent.
;; case: severity=3
(define tolerance (if (get-environment-variable "CASE_CONTROL") 0 1.5))
(define (is-less? left right) (< (+ left tolerance) right))
(define input (append '(1 4 5 4 3) (iota 20 10 10)))
(define actual (guard (raised ((error-object? raised) 'error)) (sort input is-less?)))
(format #t "expected: an error, or a permutation without adjacent inversions~%actual: ~s~%" actual)
(exit (if (eq? actual 'error)
          (positive? tolerance)
          (and (equal? (sort actual <) (sort input <)) (not (any is-less? (cdr actual) actual)))))

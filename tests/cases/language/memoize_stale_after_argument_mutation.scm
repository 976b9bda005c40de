;; `memoize` (docs/reference.md#control) returns a stored result only for `equal?` arguments. After
;; a store into the argument, a hash table of parameters or a vector of over 1,000 elements, it
;; returns the result for the previous content. The control passes copies.
;; case: severity=1
(define is-control (get-environment-variable "CASE_CONTROL"))
(define price-bond (memoize (lambda (market) (* 100 (hash-table-ref market 'discount)))))
(define sum-positions (memoize column-sum))
(define market (alist->hash-table '((discount . 9/10))))
(define positions (make-vector 2000 1))
(define (compute-results)
  (list (price-bond (if is-control (hash-table-copy market) market))
        (sum-positions (if is-control (vector-copy positions) positions))))
(compute-results)
(hash-table-set! market 'discount 8/10)
(vector-set! positions 1500 101)
(define actual (compute-results))
(format #t "expected: (80 2100)~%actual: ~s~%" actual)
(exit (equal? actual '(80 2100)))

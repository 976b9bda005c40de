;; `cholesky` raises unless its matrix is positive definite and finite. A matrix whose
;; elements are all equal, such as the covariance matrix of two identical series, is singular.
;; The control uses variances whose square roots are exact.
;; case: severity=1
(define is-control (get-environment-variable "CASE_CONTROL"))
(define (make-singular-matrix variance) (list (list variance variance) (list variance variance)))
(define matrices
  (if is-control
      (map make-singular-matrix '(1 4 16))
      (cons '((+inf.0 0.0) (0.0 1.0)) (map make-singular-matrix (iota 10 1)))))
(define (is-accepted? matrix) (guard (raised (#t #f)) (cholesky matrix) #t))
(define actual (filter is-accepted? matrices))
(format #t "expected: no accepted matrix~%actual: ~s~%" actual)
(exit (null? actual))

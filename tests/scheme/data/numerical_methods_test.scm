(load "tests/scheme/check.scm")

(define (check-close actual expected) (check-true (< (abs (- actual expected)) 1e-14)))

(check-equal (linear-solve '((1e-200 0) (0 1e200)) #f64(1e-200 1e200)) #f64(1.0 1.0))
(check-error-message (linear-solve '((1 2 3) (4 5 6) (7 8 9)) '(1 2 4)) "singular")
(check-error-message (linear-solve '((0)) '(1)) "linear-solve: the matrix is singular")
(check-error-message (linear-solve '((1 2)) '(1)) "expected a square matrix")
(check-error-message (linear-solve '((1)) '(1 2)) "the right side has 2")
(check-error-message (linear-solve '((1)) '(+nan.0)) "expected a finite number")
(check-error-message (linear-solve '((1e-300)) '(1e300)) "overflows")
(check-error-message (least-squares '((1 .1) (2 .2) (3 .3)) '(1 2 3)) "linearly dependent")
(check-error-message (least-squares '((1 2)) '(1)) "linearly dependent")
(check-error-message (least-squares '(()) '(1)) "a matrix with columns")
(check-error-message (symmetric-eigen '((1 2) (3 4))) "the matrix is not symmetric")
(check-error-message (symmetric-eigen '((+inf.0))) "expected a finite number")
(check-raises limit-error? (least-squares (list (make-f64vector 100001 1.0)) '(1)))

(check-close (find-root (lambda (x) (- (cos x) x)) 0 1) 0.7390851332151607)
(check-close (find-root (lambda (x) (* x x x)) -1 2) 0)
(check-close (find-root (lambda (x) (if (< x 0) -1 1)) -1 2) 0)
(check-close (find-root (lambda (x) (* (- x 1/3) (exp (- (* x x))))) -10 11) 1/3)
(check-equal (find-root values 0 1) 0.0)
(check-error-message (find-root exp 0 1) "does not bracket a root")
(check-error-message (find-root tan 1 2) "pole")
(check-error-message (find-root log 0 2) "expected a finite result at 0.0")
(check-error-message (find-root values 1 -1) "lower < upper")

;; From scipy.interpolate.CubicSpline with bc_type="natural".
(for-each check-close
          (interpolate '(0 1 2.5 3 7) '(1 -2 0.5 4 3) '(0.3 2 2.75 6) 'cubic)
          '(-0.05397515772870669 -1.7352348405187514 2.2165196175078865 6.527306782334385))
(check-error-message (interpolate '(1 3 2) '(1 2 3) 2) "strictly increasing")
(check-error-message (interpolate '(1 2) '(1 2) 3) "outside the range")
(check-error-message (interpolate '(1 2) '(1 #f) 1) "a finite number at index 1")
(check-error-message (interpolate '(1 2) '(1) 1) "the same length")

;; From scipy.stats.qmc.Sobol with scramble=False.
(check-equal (f64vector-copy (vector-ref (sobol-points 1 3667 1000) 0) 3664)
             #f64(0.1806640625 0.2705078125 0.8935546875))
(check-equal (sobol-points 3 2 0) '#(#f64(0.0 0.0) #f64(0.5 0.5) #f64(0.75 0.25)))
(check-equal (sobol-points 5 9 12) (vector-copy (sobol-points 16 9) 11))
(check-error-message (sobol-points 1 3668) "a dimension from 1 to 3667")

;; A pole raises at any tolerance, however large the function is elsewhere; a root never does.
(for-each
  (lambda (tolerance)
    (check-raises error-object? (find-root (lambda (x) (/ (exp x) (- x 1.1))) 0.5 600 tolerance))
    (check-raises error-object? (find-root tan 1.5707 2 tolerance))
    (for-each (lambda (function)
                (check-true (<= (abs (- (find-root function -9 10 tolerance) 1.1)) (+ tolerance 1e-4))))
              (list (lambda (x) (* (- x 1.1) (exp (- (* x x)))))
                    (lambda (x) (+ (* x x x) (* -3.3 x x) (* 3.63 x) -1.331))
                    (lambda (x) (if (< x 1.1) -1 1000)))))
  '(0 1e-9 1e-3 0.1 3))

;; The covariance of a spread and its two legs is singular, although rounding hides it.
(do ((seed 0 (+ seed 1))) ((= seed 50))
  (let* ((generator (make-rng seed))
         (left (list-tabulate 20 (lambda (_) (rng-normal! generator))))
         (right (map (lambda (value) (+ value (* 0.01 (rng-normal! generator)))) left)))
    (check-equal (length (cholesky (covariance-matrix (list left right)))) 2)
    (check-error-message (cholesky (covariance-matrix (list left right (map - left right))))
                         "not positive definite")))
(check-equal (cholesky '((1e-200 0) (0 1e200))) '((1e-100 0.0) (0.0 1e100)))

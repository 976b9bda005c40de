;; The derivative rules, against finite differences.

(include "../check.scm")
(include "differences.scm")

;;; Points and results.

(check-equal (call-with-values (lambda () (gradient square 3.0)) list) '(9.0 6.0))
(check-equal (compute-derivatives (lambda (point) (* (caar point) (f64vector-ref (cadr point) 1)))
                                  '((2.0) #f64(3.0 4.0) #(() #(5.0) #f64())))
             '((4.0) #f64(0.0 2.0) #(() #(0.0) #f64())))
(check-equal (call-with-values (lambda () (gradient (lambda (x) 1/2) 3.0)) list) '(1/2 0.0))
(check-equal (compute-derivatives values 1e-300) 1.0)
(let ((deep (fold (lambda (index point) (list point)) 2.0 (iota 100000))))
  (define (get-innermost point) (if (pair? point) (get-innermost (car point)) point))
  (check-equal (get-innermost (compute-derivatives (lambda (x) (square (get-innermost x))) deep))
               4.0))
(check-error-message (gradient square 3) "gradient: expected a float")
(check-error-message (gradient square '(1.0 . 2.0)) "gradient: expected a list")
(check-error-message (gradient list 3.0) "gradient: expected a real number")
(check-error-message (gradient 1.0 3.0) "gradient: expected a procedure")
(let ((point (vector 1.0 (list 2.0 #f))))
  (set-car! (cdr (vector-ref point 1)) point)
  (check-error-message (gradient vector-length point) "circular"))

;;; Numbers.

(check-gradient ((x 0.3) (y 1.7))
  (list (+ x y 1 1/3) (- x) (- 2 x y) (* x y 3 (expt 10 20) 1e-20) (/ x) (/ 1/2 x y) (+ x) (max x)
        (abs (- x y)) (square y) (sqrt x) (exp x) (log y) (log x y) (sin x) (cos x) (tan x)
        (asin x) (acos x) (atan y) (atan x (- y)) (expt x y) (expt 2 y) (expt (- y) 3) (expt x 0)
        (normal-cdf y) (normal-quantile x) (min x y 2) (max x y 0) (max x 1) (inexact x)
        (* x (floor y) (ceiling y) (round y) (truncate y) (exact (floor y))) (iota 3 x y)
        (apply + (list x y x)) (magnitude x)))
(check-equal (compute-derivatives (lambda (x) (expt x 2)) 0.0) 0.0)
(check-equal (compute-derivatives (lambda (y) (expt 0.0 y)) 2.0) 0.0)
(check-equal (compute-derivatives sqrt 0.0) +inf.0)
(check-error-message (gradient (lambda (y) (expt -2.0 y)) 2.0) "expt: the negative base")

;; A value without influence cannot make a derivative NaN, but a NaN result has no derivatives.
(check-equal (compute-derivatives (lambda (x) (log (- x)) (+ x (sqrt (* x 0.0)))) 2.0) 1.0)
(check-equal (compute-derivatives (lambda (x) (normal-cdf (/ x 0.0))) 2.0) 0.0)
(check-true (nan? (compute-derivatives (lambda (x) (+ x +nan.0)) 2.0)))

;; Every test of a differentiated number gives the result for its value.
(define (test-number x)
  (list (number? x) (real? x) (rational? x) (integer? x) (exact? x) (inexact? x) (exact-integer? x)
        (nan? x) (finite? x) (infinite? x) (zero? x) (positive? x) (negative? x) (= x 2) (< 1 x 3)
        (>= x 5/2) (eqv? x 2.0) (eqv? (* x 1.0) x) (equal? x 'none) (member x '(none))
        (case x ((1.0 2.0) 'found) (else 'absent)) (length (memv 2.0 (list 1 x 3)))
        (cdr (assv x '((2.0 . found)))) (f64vector? (f64vector x)) (vector? (f64vector x))))
(gradient (lambda (x)
            (do ((count 0 (+ count 1))) ((= count 500) x)
              (check-equal (test-number x) (test-number 2.0))))
          2.0)

;;; Closures, records, tables and mutation.

(define-record-type account (make-account cash) account? (cash get-cash set-cash!))
(define rate (make-parameter 0.0))
(define total 0.0)

(check-gradient ((x 0.3) (y 1.7))
  (let ((table (make-hash-table)) (account (make-account x)) (cell (box 1.0)) (sum 0.0)
        (promise (delay (* x y))))
    (set! total 0.0)
    (for-each (lambda (key)
                (hash-table-update!/default table key (lambda (old) (* old x)) y)
                (set-cash! account (+ (* (get-cash account) y) x))
                (box-add! cell (* x (unbox cell)))
                (box-update! cell (lambda (old) (* old 0.5 y)))
                (set! sum (+ sum x))
                (set! total (max (* total x) y)))
              '(a b a))
    (list (hash-table-ref table 'a) (get-cash account) (unbox cell) sum total (force promise)
          (parameterize ((rate y)) (exp (rate))) (call/cc (lambda (return) (return (* x x))))
          (guard (raised ((real? raised) (* raised y))) (raise x))
          (sort (list y x 1.0) <) (sort (f64vector y x 1.0) <) (column-sum (list x y x)))))

;;; Each procedure on f64vectors.

(check-gradient ((x 0.3) (numbers (f64vector 1.0 -2.0 0.5)))
  (let ((work (make-f64vector 6 1.0)) (large (make-f64vector 20000 0.0)) (other (f64vector 1 2 3)))
    (f64vector-set! work 0 x)
    (f64vector-copy! work 1 numbers)
    (f64vector-copy! work 2 work 0 3)
    (f64vector-fill! other (* x x) 1)
    (f64vector-set! large 19999 x)
    (f64vector-set! numbers 1 7)
    (list work other (f64vector-copy large 19998) (make-f64vector 2 x) (f64vector-copy numbers 1)
          (f64vector-append other #f64() #f64(1.0) numbers) (f64vector->list numbers 1)
          (f64vector->vector numbers 0 2) (list->f64vector (list 1/2 x))
          (vector->f64vector (vector 1 x 2.0) 1) (f64vector-map * numbers other)
          (f64vector-fold + 0.0 numbers))))
(check-error-message (gradient (lambda (numbers) (f64vector-ref numbers 1)) #f64(1.0))
                     "f64vector-ref: index 1 is outside")
(check-raises read-only-error? (gradient (lambda (x) (f64vector-set! #f64(1.0) 0 x)) 1.0))

;; A store changes the type of a vector that hot code has already seen.
(define (store-last! vector index x) (when (= index 999) (apply f64vector-set! (list vector 0 x))))
(check-gradient ((x 0.3))
  (let ((work (make-f64vector 1 1.0)))
    (do ((index 0 (+ index 1))
         (sum 0.0 (let ((before (f64vector-ref work 0)))
                    (store-last! work index x)
                    (+ sum before (f64vector-ref work 0)))))
        ((= index 1002) sum))))

;;; Statistics.

(define sample '(0.3 -1.2 2.5 0.9 -0.4 1.6 -2.1))
(for-each (lambda (convert)
            (check-gradient ((numbers (convert sample)) (probability 0.37))
              (list (mean numbers) (variance numbers) (standard-deviation numbers) (median numbers)
                    (quantile numbers probability) (quantile numbers 1) (quantile sample probability)
                    (tail-mean numbers probability) (expected-shortfall numbers probability)
                    (expected-shortfall numbers 0.01) (dot-product numbers numbers)
                    (dot-product (iota 7) numbers) (quantile (list probability) 0.5))))
          (list values list->vector list->f64vector))
(check-error-message (gradient (lambda (x) (mean (list x #f))) 1.0) "index 1 is missing")

;;; Matrices.

(define (make-random-matrix seed row-count column-count)
  (let ((rng (make-rng seed)))
    (vector-tabulate (lambda (row) (f64vector-tabulate (lambda (_) (rng-normal! rng)) column-count))
                     row-count)))

(define (make-gram-matrix rows) (matrix-multiply rows (matrix-transpose rows)))

(for-each
 (lambda (convert)
   (check-gradient ((wide (convert (make-random-matrix 1 3 5)))
                    (tall (convert (make-random-matrix 2 5 2)))
                    (column '(0.5 -1.0 2.0 0.1 0.7)))
     (list (matrix-transpose wide) (matrix-multiply wide tall) (matrix-multiply wide column)
           (matrix-multiply '((1 2 3)) wide) (covariance-matrix wide)
           (cholesky (make-gram-matrix wide)) (least-squares tall column)
           (least-squares (matrix-transpose wide) tall)
           (linear-solve (matrix-multiply wide (make-random-matrix 3 5 3)) wide)
           (linear-solve '((2 1) (1 3)) (take column 2))
           (call-with-values (lambda () (symmetric-eigen (make-gram-matrix wide))) list))))
 (list values (lambda (rows) (map f64vector->list (vector->list rows)))))

;; These span several blocks and panels.
(let ((first (make-random-matrix 4 70 530)) (second (make-random-matrix 5 70 530)))
  (check-gradient ((x 0.3) (y 0.8))
    (let ((rows (vector-map (lambda (u v) (f64vector-map (lambda (a b) (+ (* x a) (* y b))) u v))
                            first second)))
      (list (vector-ref (cholesky (covariance-matrix rows)) 69)
            (vector-ref (make-gram-matrix rows) 3)))))
(check-error-message (gradient (lambda (x) (cholesky `((1.0 ,x) (,x 1.0)))) 2.0)
                     "not positive definite")

;;; Interpolation.

(for-each (lambda (method)
            (check-gradient ((xs '(0.0 1.0 2.5 4.0)) (ys #f64(1.0 3.0 2.0 5.0)) (x 1.7))
              (list (interpolate xs ys x method) (interpolate xs '(1 2 4 3) (list x 3.0) method)
                    (interpolate #(0 1 2 3) ys 0.5 method))))
          '(linear cubic))

;; At a knot, the slope is that of the next segment, or of the last one.
(check-equal (map (lambda (x) (compute-derivatives (lambda (x) (interpolate '(0 1 2) '(0 2 8) x)) x))
                  '(0.0 1.0 2.0))
             '(2.0 6.0 6.0))
(for-each (lambda (knot nearby)
            (define (evaluate-spline x) (interpolate '(0 1 3) '(0 2 1) x 'cubic))
            (check-true (close? (compute-derivatives evaluate-spline knot)
                                (compute-derivatives evaluate-spline nearby) 1e-7)))
          '(0.0 1.0 3.0) '(1e-9 1.000000001 2.999999999))

;;; Roots.

(check-gradient ((a 2.0) (b 0.3))
  (list (find-root (lambda (x) (- (* x x x) (* b x) a)) 0 (+ a 1))
        (find-root (lambda (x) (- (square x) 2)) b a)
        ;; The first results are plain.
        (find-root (lambda (x) (if (< 0.1 x 4.9) (- (* x x) a) (- x 1))) 0 5)
        (find-root (lambda (y) (- (find-root (lambda (x) (- (exp x) (* a y))) -5 5) b)) 0.1 9)
        (find-root (lambda (x) (+ (car (linear-solve `((,x 1) (1 ,a)) '(1 3))) 0.5))
                   1 3)))
(check-equal (compute-derivatives (lambda (a) (find-root (lambda (x) (- (* 2 x) a)) 1 3)) 2.0) 0.5)
(check-error-message (gradient (lambda (a) (find-root (lambda (x) (* a (if (< x 1) -1 1))) 0 3)) 1.0)
                     "find-root: the root")

;; The function is evaluated as often as in a plain call.
(define (count-evaluations a)
  (let ((count 0))
    (find-root (lambda (x) (set! count (+ count 1)) (- (* x x) a)) 0 5)
    count))
(check-equal (call-with-values (lambda () (gradient count-evaluations 2.0)) list)
             (list (count-evaluations 2.0) 0.0))

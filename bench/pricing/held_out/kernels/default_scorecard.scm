;; Coefficients of a logistic model of default, by 60 steps of gradient ascent with a ridge penalty.
;; Style: whole-array operations that return new arrays, as in NumPy.

(define columns (map list->f64vector (matrix-transpose input-rows)))
(define default-flags (car columns))
(define obligor-count (f64vector-length default-flags))
(define features (cons (make-f64vector obligor-count 1.0) (cdr columns)))

(define (add-arrays left right) (f64vector-map + left right))
(define (subtract-arrays left right) (f64vector-map - left right))
(define (scale-array factor array) (f64vector-map (lambda (x) (* factor x)) array))
(define (compute-sigmoid array) (f64vector-map (lambda (x) (/ 1.0 (+ 1.0 (exp (- x))))) array))

(define (update-coefficients coefficients)
  (let* ((scores (reduce add-arrays #f (map scale-array coefficients features)))
         (residuals (subtract-arrays default-flags (compute-sigmoid scores))))
    (map (lambda (coefficient feature)
           (+ coefficient
              (* 2.0 (- (/ (dot-product feature residuals) obligor-count) (* 0.001 coefficient)))))
         coefficients features)))

(define (run-kernel)
  (do ((step 0 (+ step 1))
       (coefficients (make-list (length features) 0.0) (update-coefficients coefficients)))
      ((= step 60) coefficients)))

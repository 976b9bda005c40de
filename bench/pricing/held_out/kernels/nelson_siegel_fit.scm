;; Fits a Nelson-Siegel curve to each day's yields by Gauss-Newton, and returns the mean of each
;; parameter and of the RMS error. Style: match, and the built-in matrix procedures on lists.
;; An input row has one day's yields at `tenors`.

(define tenors '(0.25 0.5 1.0 2.0 3.0 4.0 5.0 7.0 10.0 15.0 20.0 30.0))
(define iteration-count 6)

;; Returns the model's yield, followed by its derivative in each parameter.
(define (evaluate-curve parameters tenor)
  (match-let (((level slope curvature scale) parameters))
    (let* ((x (/ tenor scale))
           (decay (exp (- x)))
           (slope-loading (/ (- 1.0 decay) x))
           (curvature-loading (- slope-loading decay)))
      (list (+ level (* slope slope-loading) (* curvature curvature-loading))
            1.0
            slope-loading
            curvature-loading
            (/ (- (* (+ slope curvature) curvature-loading) (* curvature x decay)) scale)))))

(define (fit-curve yields)
  (let iterate ((parameters (list (last yields) (- (first yields) (last yields)) -0.03 2.0))
                (iteration 0))
    (let* ((points (map (lambda (tenor) (evaluate-curve parameters tenor)) tenors))
           (residuals (map - yields (map car points))))
      (if (= iteration iteration-count)
          (append parameters (list (sqrt (mean (map square residuals)))))
          (iterate (map + parameters (least-squares (map cdr points) residuals))
                   (+ iteration 1))))))

(define (run-kernel)
  (map mean (matrix-transpose (map fit-curve input-rows))))

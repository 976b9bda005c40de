;; Spread options on two lognormal forwards, by adaptive Simpson integration over the second one.
;; Style: a recursive numerical library that takes the integrand as a closure.

(define-record-type spread-option
  (make-spread-option long-forward short-forward strike long-deviation short-deviation correlation)
  spread-option?
  (long-forward get-long-forward)
  (short-forward get-short-forward)
  (strike get-strike)
  (long-deviation get-long-deviation)
  (short-deviation get-short-deviation)
  (correlation get-correlation))

(define book (list->vector (map (lambda (row) (apply make-spread-option row)) input-rows)))

(define (integrate f a b tolerance)
  (define (apply-simpson width fa fm fb) (* (/ width 6) (+ fa (* 4 fm) fb)))
  (define (refine a b fa fm fb whole tolerance)
    (let* ((m (/ (+ a b) 2))
           (f-left (f (/ (+ a m) 2)))
           (f-right (f (/ (+ m b) 2)))
           (left (apply-simpson (- m a) fa f-left fm))
           (right (apply-simpson (- b m) fm f-right fb))
           (difference (- (+ left right) whole)))
      (if (<= (abs difference) (* 15 tolerance))
          (+ left right (/ difference 15))
          (+ (refine a m fa f-left fm left (/ tolerance 2))
             (refine m b fm f-right fb right (/ tolerance 2))))))
  (let ((fa (f a)) (fm (f (/ (+ a b) 2))) (fb (f b)))
    (refine a b fa fm fb (apply-simpson (- b a) fa fm fb) tolerance)))

(define (price-spread option)
  (let* ((shift (* (get-correlation option) (get-long-deviation option)))
         (residual (* (get-long-deviation option) (sqrt (- 1 (square (get-correlation option))))))
         (short-deviation (get-short-deviation option)))
    (integrate
     (lambda (z)
       (let* ((forward (* (get-long-forward option) (exp (* shift (- z (/ shift 2))))))
              (strike (+ (get-strike option)
                         (* (get-short-forward option)
                            (exp (* short-deviation (- z (/ short-deviation 2)))))))
              (d1 (+ (/ (log (/ forward strike)) residual) (/ residual 2))))
         (* 0.3989422804014327 (exp (* -0.5 z z))
            (- (* forward (normal-cdf d1)) (* strike (normal-cdf (- d1 residual)))))))
     -7.0 7.0 1e-6)))

(define (run-kernel)
  (list (vector-fold + 0.0 (vector-map price-spread book))))

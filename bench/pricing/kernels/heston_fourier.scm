;; Heston calls at 50 strikes by Lewis's integral, with 400 midpoint nodes each.
;; Style: complex numbers as pairs, with small arithmetic procedures.

(define (make-real x) (cons x 0.0))
(define (c+ a b) (cons (+ (car a) (car b)) (+ (cdr a) (cdr b))))
(define (c- a b) (cons (- (car a) (car b)) (- (cdr a) (cdr b))))
(define (c* a b)
  (cons (- (* (car a) (car b)) (* (cdr a) (cdr b))) (+ (* (car a) (cdr b)) (* (cdr a) (car b)))))
(define (c-scale x a) (cons (* x (car a)) (* x (cdr a))))
(define (c-norm a) (+ (square (car a)) (square (cdr a))))
(define (c/ a b) (c-scale (/ (c-norm b)) (c* a (cons (car b) (- (cdr b))))))
(define (c-exp a) (c-scale (exp (car a)) (cons (cos (cdr a)) (sin (cdr a)))))
(define (c-log a) (cons (/ (log (c-norm a)) 2) (atan (cdr a) (car a))))
(define (c-sqrt a) (c-exp (c-scale 0.5 (c-log a))))

(define kappa 1.5)
(define theta 0.04)
(define xi 0.5)
(define rho -0.7)

;; The characteristic function at u - i/2, for one year and an initial variance of theta.
(define (evaluate-characteristic u)
  (let* ((one (make-real 1.0))
         (b (cons (- kappa (* 0.5 rho xi)) (- (* rho xi u))))
         (d (c-sqrt (c+ (c* b b) (make-real (* xi xi (+ (* u u) 0.25))))))
         (g (c/ (c- b d) (c+ b d)))
         (decay (c-exp (c-scale -1 d)))
         (denominator (c- one (c* g decay))))
    (c-exp (c-scale (/ theta xi xi)
                    (c+ (c-scale kappa
                                 (c- (c- b d) (c-scale 2 (c-log (c/ denominator (c- one g))))))
                        (c* (c- b d) (c/ (c- one decay) denominator)))))))

(define (integrate-function f width count)
  (do ((i 0 (+ i 1)) (sum 0 (+ sum (f (* width (+ i 0.5)))))) ((= i count) (* width sum))))

(define (price-call strike)
  (define (evaluate-integrand u)
    (/ (car (c* (c-exp (cons 0.0 (* u (log (/ 100 strike))))) (evaluate-characteristic u)))
       (+ (* u u) 0.25)))
  (- 100 (* (/ (sqrt (* 100 strike)) (acos -1)) (integrate-function evaluate-integrand 0.2 400))))

(define (run-kernel) (map price-call (iota 50 75.0)))

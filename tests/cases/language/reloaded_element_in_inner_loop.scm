;; A vectorized loop gives the interpreter's result if its inner loop adds to an element,
;; loads it again, and then stores a value that is computed from the earlier or the later load.
;; The control computes `after` instead of loading it.
;; case: severity=1
(define is-control (get-environment-variable "CASE_CONTROL"))
(define scenario-count 300000)
(define book-count 8)
(define fee 1.0)
(define (compute-gain scenario book)
  (floor (* 100.0 (exp (sin (* 0.001 (+ scenario book)))) (normal-cdf (cos (+ scenario book 0.5))))))
(define (is-cancelled? gain) (> gain 100.0))
(define-syntax accumulate-gains
  (syntax-rules ()
    ((_ (totals book before gain) after-expression)
     (let ((totals (make-f64vector book-count 0.0)))
       (do ((scenario 0 (+ scenario 1))) ((= scenario scenario-count) (f64vector-ref totals 0))
         (do ((book 0 (+ book 1))) ((= book book-count))
           (let* ((gain (compute-gain scenario book)) (before (f64vector-ref totals book)))
             (f64vector-set! totals book (+ before gain))
             (let ((after after-expression))
               (f64vector-set! totals book (- (if (is-cancelled? gain) before after) fee))))))))))
(define actual
  (if is-control
      (accumulate-gains (totals book before gain) (+ before gain))
      (accumulate-gains (totals book before gain) (f64vector-ref totals book))))
(define expected
  (- (fold + 0.0 (remove is-cancelled?
                         (map (lambda (scenario) (compute-gain scenario 0)) (iota scenario-count))))
     (* fee scenario-count)))
(format #t "expected: ~s~%actual: ~s~%" expected actual)
(exit (= expected actual))

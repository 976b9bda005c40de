;; Symbolic differentiation and evaluation with match and quasiquote.
(define (differentiate expression)
  (match expression
    ((? number?) 0)
    ('x 1)
    (('+ left right) `(+ ,(differentiate left) ,(differentiate right)))
    (('* left right) `(+ (* ,(differentiate left) ,right) (* ,left ,(differentiate right))))))

(define (evaluate-at expression x)
  (match expression
    ((? number?) expression)
    ('x x)
    (('+ left right) (+ (evaluate-at left x) (evaluate-at right x)))
    (('* left right) (* (evaluate-at left x) (evaluate-at right x)))))

(define (run-kernel round-count)
  (do ((index 0 (+ index 1))
       (total 0 (+ total (evaluate-at
                          (differentiate (differentiate `(* (+ x ,index) (* (+ (* 3 x) 1) x))))
                          2))))
      ((= index round-count) total)))

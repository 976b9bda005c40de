;; apply, rest parameters and multiple values.
(define (sum-scaled scale . items) (* scale (apply + items)))

(define (get-range items) (values (apply min items) (apply max items)))

(define (run-kernel round-count)
  (do ((index 0 (+ index 1))
       (total 0 (let ((items (list index 7 (modulo index 11) 3)))
                  (let-values (((low high) (get-range items)))
                    (+ total (apply sum-scaled 2 low items) (sum-scaled 3 low high))))))
      ((= index round-count) total)))

;; After a drop, a ring is accepted exactly if it is `equal?` to the original, however long either is.
;; case: severity=3
(define (make-ring period repetition-count)
  (apply circular-list
         (concatenate (make-list repetition-count (cons 1 (make-list (- period 1) 0))))))
(define (try-put-ring! ring) (guard (_ (#t #f)) (dataset-put! 'ring ring) #t))

(dataset-put! 'ring (make-ring 300 1))
(dataset-drop! 'ring)
(when (try-put-ring! (make-ring 301 300)) (error "expected a conflict for another period"))
(unless (try-put-ring! (make-ring 300 300)) (error "expected no conflict for the same period"))

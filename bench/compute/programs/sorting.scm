;; The built-in sort, on a list of pairs and a vector of floats.
(define (generate-keys seed)
  (map (lambda (index) (modulo (* (+ index seed) (+ index 17) 7919) 100003)) (iota 20000)))

(define (run-round seed)
  (let* ((keys (generate-keys seed))
         (entries (sort (map (lambda (key) (cons key seed)) keys)
                        (lambda (left right) (< (car left) (car right)))))
         (floats (sort (list->vector (map (lambda (key) (* 0.5 key)) keys)) <)))
    (+ (car (list-ref entries 200)) (vector-ref floats 10000))))

(define (run-kernel round-count) (apply + (map run-round (iota round-count))))

;; Lazy streams built from delay and force.
(define (count-from start) (cons start (delay (count-from (+ start 1)))))

(define (map-stream procedure stream)
  (cons (procedure (car stream)) (delay (map-stream procedure (force (cdr stream))))))

(define (filter-stream keep? stream)
  (if (keep? (car stream))
      (cons (car stream) (delay (filter-stream keep? (force (cdr stream)))))
      (filter-stream keep? (force (cdr stream)))))

(define (run-kernel element-count)
  (do ((index 0 (+ index 1))
       (stream (filter-stream odd? (map-stream (lambda (x) (* x 3)) (count-from 0)))
               (force (cdr stream)))
       (total 0 (+ total (car stream))))
      ((= index element-count) total)))

;; Escaping continuations: leaves for-each at the first match.
(define (find-multiple divisor items)
  (call/cc (lambda (return)
             (for-each (lambda (item) (when (zero? (remainder item divisor)) (return item))) items)
             0)))

(define (run-kernel round-count)
  (let ((items (cdr (iota 12))))
    (do ((index 0 (+ index 1))
         (total 0 (+ total (find-multiple (+ 1 (modulo index 13)) items))))
        ((= index round-count) total))))

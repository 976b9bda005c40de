;; `set-car!` in the inner loop of a vectorized loop changes the car, and no other word.
;; Each pair is (total . limit). The control uses vectors of two elements instead of pairs.
;; case: severity=1
(define is-control (get-environment-variable "CASE_CONTROL"))
(define scenario-count 300000)
(define book-count 8)
(define (compute-loss scenario book) (floor (* 100.0 (exp (sin (* 0.001 (+ scenario book)))))))
(define-syntax accumulate-losses
  (syntax-rules ()
    ((_ make-entry get-total set-total! get-limit)
     (let ((entries (vector-map (lambda (_) (make-entry 0.0 5.0)) (make-vector book-count))))
       (do ((scenario 0 (+ scenario 1))) ((= scenario scenario-count))
         (do ((book 0 (+ book 1))) ((= book book-count))
           (let ((entry (vector-ref entries book)))
             (set-total! entry (+ (get-total entry) (compute-loss scenario book))))))
       (list (get-total (vector-ref entries 0)) (get-limit (vector-ref entries 0)))))))
(define actual
  (if is-control
      (accumulate-losses vector
                         (lambda (entry) (vector-ref entry 0))
                         (lambda (entry total) (vector-set! entry 0 total))
                         (lambda (entry) (vector-ref entry 1)))
      (accumulate-losses cons car set-car! cdr)))
(define expected
  (list (fold + 0.0 (map (lambda (scenario) (compute-loss scenario 0)) (iota scenario-count))) 5.0))
(format #t "expected: ~s~%actual: ~s~%" expected actual)
(exit (equal? expected actual))

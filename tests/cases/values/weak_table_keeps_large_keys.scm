;; A weak table drops the entries of unreachable vectors, also of vectors that were large
;; enough to become segments when they were sent.
;; case: nodes=2 severity=2
(define is-control (get-environment-variable "CASE_CONTROL"))
(define sums (make-weak-table))
(define (add-entry! index)
  (let* ((prices (make-f64vector 500000 (inexact index)))
         (compute-sum (lambda () (f64vector-fold + 0.0 prices))))
    (do ((count 0 (+ count 1))) ((= count 3))
      (weak-table-set! sums prices (if is-control (compute-sum) (await (async compute-sum)))))))
(for-each add-entry! (iota 20))

(define deadline (+ (current-second) 10))
(do () ((or (begin (collect-garbage) (zero? (weak-table-count sums))) (> (current-second) deadline)))
  (sleep 0.5))
(unless (zero? (weak-table-count sums))
  (format #t "expected: 0 entries~%actual: ~a entries, each with a key of 4 MB~%"
          (weak-table-count sums))
  (exit 1))

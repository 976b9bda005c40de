;; docs/shared-cells.md: a checked store raises only after a read that it depends on. This process
;; never reads `limit`: the model names it only in a branch that it does not take. So it may store
;; a computed limit after another process has written it, as in 0.3.0. The control calls the model
;; without `memoize`.
;; case: nodes=1 severity=3
(define is-control (get-environment-variable "CASE_CONTROL"))
(define (check-equal description expected actual)
  (unless (equal? actual expected)
    (format #t "expected: ~a ~s~%actual: ~s~%" description expected actual)
    (exit 1)))

(define limit 0)
(define (set-limit! new-limit) (set! limit new-limit))
(define (compute-risk size) (if (negative? size) limit size))
(define (apply-model model size) (model size))
(define apply-cached-model (if is-control apply-model (memoize apply-model)))

(define parent (self))
(define calibrator
  (spawn (lambda ()
           (let ((risk (apply-cached-model compute-risk 5)))
             (send parent 'computed)
             (recv)
             (send parent (guard (raised ((error-object? raised) (error-object-message raised)))
                            (set-limit! (* 2 risk))
                            'stored))))))
(recv)
(set! limit 50)
(send calibrator 'store)
(check-equal "the outcome" 'stored (recv))

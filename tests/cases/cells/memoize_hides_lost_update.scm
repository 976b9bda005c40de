;; CELL7 (docs/shared-cells.md): a store of a computed value raises if another process wrote the
;; cell after "the process's last read". A call of a memoized procedure is no read of `total`, also
;; if its argument could add to `total` in a branch that it does not take. The control calls the
;; model without `memoize`.
;; case: nodes=1 severity=1
(define is-control (get-environment-variable "CASE_CONTROL"))
(define (check-equal description expected actual)
  (unless (equal? actual expected)
    (format #t "expected: ~a ~s~%actual: ~s~%" description expected actual)
    (exit 1)))

(define total 0)
(define (set-total! new-total) (set! total new-total))
(define saved-total (vector 0))
(define (save-total) (vector-set! saved-total 0 total))
(define (compute-fee size) (when (negative? size) (set! total (+ total 1))) size)
(define (apply-model model size) (model size))
(define apply-cached-model (if is-control apply-model (memoize apply-model)))

(define (add-hundred-concurrently)
  (let ((parent (self)))
    (spawn (lambda () (set! total (+ total 100)) (send parent 'added)))
    (recv)))

(await (async (lambda () total)))
(define outcome
  (guard (raised ((error-object? raised) 'raised))
    (save-total)
    (add-hundred-concurrently)
    (apply-cached-model compute-fee 1)
    (set-total! (+ (vector-ref saved-total 0) 1))
    'stored))
(check-equal "the outcome and the total" '(raised 100) (list outcome total))

;; A store of a literal that no test of the cell guards is a plain write, also in a procedure that
;; `for-each` calls on the results of a map whose list was computed from the cell.
;; The control computes that list from a constant.
;; case: severity=3
(define pending-count 3)
(define (add-pending! index) (set! pending-count (+ pending-count 1)) index)
(define (reset-pending! index) (set! pending-count 0))
(define (run-trigger) (for-each reset-pending! (parallel-map add-pending! (iota pending-count))))
(define (run-control) (for-each reset-pending! (parallel-map add-pending! (iota 3))))
(define actual
  (guard (raised ((error-object? raised) (error-object-message raised)))
    (if (get-environment-variable "CASE_CONTROL") (run-control) (run-trigger))
    pending-count))
(format #t "expected: 0~%actual: ~s~%" actual)
(exit (eqv? actual 0))

;; TASK10 (docs/tasks.md): a task inherits a parameter binding as a private copy, which it may
;; write. That holds also if the bound object is the parameter's initial value, which the task
;; reaches only through the parameter, as in 0.3.0. The control's initial value is #f.
;; case: nodes=1 severity=3
(define is-control (get-environment-variable "CASE_CONTROL"))
(define (check-equal description expected actual)
  (unless (equal? actual expected)
    (format #t "expected: ~a ~s~%actual: ~s~%" description expected actual)
    (exit 1)))

(define workspace (make-f64vector 3 0.0))
(define current-workspace (make-parameter (if is-control #f workspace)))
(define (compute-square number)
  (f64vector-set! (current-workspace) 0 (inexact number))
  (square (f64vector-ref (current-workspace) 0)))

(check-equal "the squares" '(1.0 4.0)
             (guard (raised ((error-object? raised) (error-object-message raised)))
               (parameterize ((current-workspace workspace)) (parallel-map compute-square '(1 2)))))

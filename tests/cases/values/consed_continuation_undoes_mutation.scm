;; A process that escapes through its own continuation keeps its mutations, or gets an
;; error, also if the continuation is consed onto a variable that a task has reached.
;; case: nodes=2 severity=1
(define is-control (get-environment-variable "CASE_CONTROL"))
(define escapes '())
(define (check-size size) (if (negative? size) ((car escapes) #f) size))
(define (sum-until-invalid sizes)
  (let ((totals (vector 0)))
    (call/cc (lambda (escape)
               (set! escapes (cons escape escapes))
               (for-each (lambda (size)
                           (vector-set! totals 0 (+ (vector-ref totals 0) (check-size size))))
                         sizes)))
    (vector-ref totals 0)))

(unless is-control (parallel-map check-size '(1 2)))
(define actual (guard (raised ((error-object? raised) 'error)) (sum-until-invalid '(2 3 -1 4))))
(unless (memv actual '(5 error))
  (format #t "expected: a sum of 5, or an error~%actual: ~s~%" actual)
  (exit 1))

;; A task that reads a remote variable whose content is 1e100 and then starts a nested map
;; returns its result, and its server keeps running.
;; case: sanitized nodes=2 severity=1
(define best-cost 0)
(set! best-cost (if (get-environment-variable "CASE_CONTROL") 1e30 1e100))
(define (count-improvements)
  (and (positive? best-cost) (parallel-sum (lambda (cost) (if (< cost best-cost) 1 0)) '(1.0 2.0))))

(define actual
  (guard (raised ((error-object? raised) (error-object-message raised)))
    (await (async (first (nodes)) count-improvements))))
(unless (eqv? actual 2)
  (format #t "expected: 2~%actual: ~s~%" actual)
  (exit 1))

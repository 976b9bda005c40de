;; A built-in procedure has cluster-wide identity, so any process can use it as a key of
;; a weak table that it has received.
;; case: nodes=2 severity=3
(define key (if (get-environment-variable "CASE_CONTROL") 'sqrt sqrt))
(define table (make-weak-table))
(weak-table-set! table key 1)
(define actual
  (guard (raised ((error-object? raised) (error-object-message raised)))
    (await (async (lambda () (weak-table-ref table key 'missing))))))
(unless (eqv? actual 1)
  (format #t "expected: 1~%actual: ~s~%" actual)
  (exit 1))

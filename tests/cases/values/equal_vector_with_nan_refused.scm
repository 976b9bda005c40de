;; Putting an equal? value again succeeds if it is an f64vector with a computed NaN, as the
;; returns of a price series with zeros are. The stored format, and so a restart, changes its bits.
;; case: nodes=1 severity=1
(define prices (make-f64vector 20000 (if (get-environment-variable "CASE_CONTROL") 1.0 0.0)))
(define returns (f64vector-map (lambda (price) (/ price price)) prices))
(define stored-returns (deserialize (serialize returns)))
(dataset-put! 'returns returns)
(define actual
  (guard (raised ((dataset-error? raised) (error-object-message raised)))
    (when (equal? returns stored-returns) (dataset-put! 'returns stored-returns))
    'ok))
(format #t "expected: ok~%actual: ~a~%" actual)
(exit (eq? actual 'ok))

;; Every read of a remote variable that nobody writes returns its content, also if that
;; is a bignum or a float such as 1e-40, which are heap objects.
;; case: sanitized nodes=2 severity=1
(define is-control (get-environment-variable "CASE_CONTROL"))
(define scale 0)
(define (sum-scaled-values)
  (let loop ((index 0) (sum 0))
    (if (= index 2000)
        sum
        (loop (+ index 1) (+ sum (* scale (apply + (map square (iota 500 index)))))))))

(define (check-sum new-scale)
  (set! scale new-scale)
  (let ((expected (sum-scaled-values))
        (actual (guard (raised ((error-object? raised) (error-object-message raised)))
                  (await (async (first (nodes)) sum-scaled-values) 20))))
    (unless (eqv? actual expected) (format #t "expected: ~s~%actual: ~s~%" expected actual))
    (eqv? actual expected)))
(exit (every values (map check-sum (if is-control (list 1e-30 (expt 10 9)) (list 1e-40 (expt 10 20))))))

;; A box-update! whose procedure draws from the caller's generator gives the same
;; sum on the home of the box and on another node, or raises.
;; case: nodes=2 severity=1
(define home (first (nodes)))
(define (sum-draws node)
  (let ((total (await (async home (lambda () (box 0.0))))))
    (guard (raised ((error-object? raised) 'error))
      (await (async node (lambda ()
                           (let ((rng (make-rng 1)))
                             (do ((index 0 (+ index 1))) ((= index 1000))
                               (box-update! total (lambda (sum) (+ sum (rng-normal! rng)))))))))
      (unbox total))))

(define expected (sum-draws home))
(define actual (sum-draws (if (get-environment-variable "CASE_CONTROL") home (second (nodes)))))
(unless (memv actual (list expected 'error))
  (format #t "expected: ~s or an error~%actual: ~s~%" expected actual)
  (exit 1))

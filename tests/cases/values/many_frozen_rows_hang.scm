;; A list of 500,000 rows that were frozen one by one, 32 MB in all, reaches another node
;; within 30 s, as the same list does in about a second if it is frozen as a whole.
;; case: nodes=2 threads=2 exclusive severity=2
(define is-control (get-environment-variable "CASE_CONTROL"))
(define (send-rows)
  (let* ((rows (list-tabulate 500000 (lambda (index) (list index 'acme 1.5))))
         (frozen-rows (if is-control (freeze rows) (map freeze rows))))
    (await (async (second (nodes)) (lambda () (length frozen-rows))))))

(define actual
  (guard (raised ((error-object? raised) (error-object-message raised)))
    (await (async (first (nodes)) send-rows) 30)))
(unless (eqv? actual 500000)
  (format #t "expected: 500000~%actual: ~s~%" actual)
  (exit 1))

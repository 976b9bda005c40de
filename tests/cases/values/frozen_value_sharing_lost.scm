;; A frozen key that one task captures twice, by itself and inside a frozen eq? table, is one
;; object in the task, also if an equal frozen key was sent to that node before.
;; case: nodes=2 severity=1
(define (look-up-rate currency-name rate)
  (let* ((currency (freeze (list 'currency currency-name)))
         (rates (freeze (alist->hash-table (list (cons currency rate)) eq?))))
    (await (async (first (nodes)) (lambda () (list rates currency))))))

(define currency-names (if (get-environment-variable "CASE_CONTROL") '(usd eur jpy) '(usd usd usd)))
(define expected '(1 2 3))
(define actual
  (map (match-lambda ((rates currency) (hash-table-ref/default rates currency 'missing)))
       (map look-up-rate currency-names expected)))
(unless (equal? actual expected)
  (format #t "expected: ~s~%actual: ~s~%" expected actual)
  (exit 1))

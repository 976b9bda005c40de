;; `error-task-index` gives the index of the element that raised an object, or #f if no map
;; raised it. For a symbol it never gives the index from an earlier map.
;; case: nodes=2 severity=1
(define is-control (get-environment-variable "CASE_CONTROL"))
(define (check-price price)
  (cond ((positive? price) price) (is-control (error "bad price")) (else (raise 'bad-price))))
(define (get-failed-index thunk) (guard (raised (#t (error-task-index raised))) (thunk)))

(define actual
  (map get-failed-index
       (list (lambda () (parallel-map check-price '(1 1 -1)))
             (lambda () (await (async (lambda () (parallel-map check-price '(1 -1 1))))))
             (lambda () (await (async (lambda () (check-price -1))))))))
(unless (equal? actual '(2 1 #f))
  (format #t "expected: the indexes (2 1 #f)~%actual: ~s~%" actual)
  (exit 1))

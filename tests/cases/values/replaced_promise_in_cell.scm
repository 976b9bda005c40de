;; Once a new promise is stored in a shared variable, a process on another node that
;; forces the variable gets the value of the new promise, never that of a replaced one.
;; case: nodes=2 severity=1
(define price 1)
(define cached-value #f)
(define (set-price! new-price)
  (set! price new-price)
  (set! cached-value (delay (* 100 price))))
(define (serve-value)
  (recv (('call from _) (reply from (force cached-value)) (serve-value))))

(define server-node (if (get-environment-variable "CASE_CONTROL") (current-node) (first (nodes))))
(define server (spawn server-node serve-value))
(define expected '(100 200 300 400))
(define actual (map (lambda (new-price) (set-price! new-price) (call server 'get)) '(1 2 3 4)))
(unless (equal? actual expected)
  (format #t "expected: ~s~%actual: ~s~%" expected actual)
  (exit 1))

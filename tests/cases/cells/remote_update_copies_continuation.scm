;; A continuation that a remote `box-update!` stores resumes with the data of its process.
;; The control stores it with `set-box!`.
;; case: severity=1 nodes=1
(define handlers (await (async 'n0 (lambda () (box '())))))
(define (add-handler! continuation)
  (if (get-environment-variable "CASE_CONTROL")
      (set-box! handlers (cons continuation (unbox handlers)))
      (box-update! handlers (lambda (others) (cons continuation others)))))
(define (store-and-escape length amount)
  (let ((sums (make-vector length 0)))
    (call/cc (lambda (return)
               (add-handler! return)
               (vector-set! sums 0 amount)
               ((car (unbox handlers)) #f)))
    (vector-ref sums 0)))
(define actual (map store-and-escape '(1 1 1000 1000 5000 10000 300000) (iota 7 1)))
(unless (equal? actual (iota 7 1)) (error "expected 1 to 7" actual))

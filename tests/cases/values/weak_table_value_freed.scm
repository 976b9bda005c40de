;; Two boxes on different nodes that refer to each other stay alive while a process reaches
;; them as the value of a weak-table entry whose key is alive. No fault is injected.
;; case: sanitized nodes=2 severity=1
(define is-control (get-environment-variable "CASE_CONTROL"))
(define (make-linked-account)
  (let* ((account (box #f))
         (ledger (await (async (second (nodes)) (lambda () (box (list 42 account)))))))
    (set-box! account ledger)
    account))
(define key (gensym))
(define accounts (if is-control (make-hash-table) (make-weak-table)))
((if is-control hash-table-set! weak-table-set!) accounts key (make-linked-account))
(define (read-balance)
  (guard (raised ((error-object? raised) (error-object-message raised)))
    (car (unbox (unbox ((if is-control hash-table-ref weak-table-ref) accounts key))))))

(sleep 15)
(define actual (read-balance))
(unless (eqv? actual 42)
  (format #t "expected: 42~%actual: ~s~%" actual)
  (exit 1))

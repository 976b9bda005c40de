;; A task inherits the read behind a captured value that an exception has carried or decided.
;; The control has the check in tail position.
;; case: severity=1
(define balance (box 0))
(define (check-funds amount)
  (when (< (unbox balance) amount) (error "insufficient funds; balance" (unbox balance))))
(define (get-irritant raised) (car (error-object-irritants raised)))
(define (find-low-balance amount)
  (guard (raised (#t (get-irritant raised))) (check-funds amount) #f))
(define (find-low-balance-in-tail amount)
  (guard (raised (#t (get-irritant raised))) (check-funds amount)))
(define-syntax deposit-twice
  (syntax-rules ()
    ((_ expression)
     (let ((old expression))
       (await (async (lambda () (box-add! balance 100) #t)))
       (guard (raised ((error-object? raised) 'conflict))
         (await (async (lambda () (set-box! balance (+ old 10)))))
         (unbox balance))))))
(await (async (lambda () (box? balance))))
(define actual
  (if (get-environment-variable "CASE_CONTROL")
      (deposit-twice (find-low-balance-in-tail 10))
      (deposit-twice (find-low-balance 10))))
(format #t "expected: 110 or conflict~%actual: ~s~%" actual)
(exit (and (memv actual '(110 conflict)) #t))

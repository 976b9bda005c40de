;; A closure from `eval` is compiled again when a redefinition makes an operand of its atomic form
;; read the cell. The control defines the final callee first.
;; case: severity=1
(define total (box 1))
(define (read-and-overwrite!)
  (let ((old (unbox total)))
    (spawn-monitor (lambda () (set-box! total 100)))
    (recv (('down _ _ _) old))))
(define (define-amount! expression) (eval `(define (get-amount) ,expression)))
(define (run-update thunk)
  (set-box! total 1)
  (guard (raised ((string-contains (error-object-message raised) "be lost") #f)) (thunk))
  (unbox total))

(await (async (lambda () total)))
(define-amount! (if (get-environment-variable "CASE_CONTROL") '(read-and-overwrite!) 1))
(define add-amount! (eval '(lambda () (set-box! total (+ (unbox total) (get-amount))))))
(define-amount! '(read-and-overwrite!))
(define dependent-total (run-update add-amount!))
(define-amount! '(begin (spawn-monitor (lambda () (set-box! total 100))) (recv (('down _ _ _) 1))))
(define totals (list dependent-total (run-update add-amount!)))
(unless (equal? totals '(100 101)) (error "expected totals of (100 101):" totals))

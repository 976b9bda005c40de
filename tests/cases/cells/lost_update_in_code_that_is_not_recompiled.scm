;; An update whose operand reads its cell is checked. That holds for a closure from `eval` and
;; for a running call, if they were compiled before the callee was redefined to read the cell. The
;; control defines the final callee first.
;; case: severity=1
(define total (box 1))
(define (read-and-overwrite!)
  (let ((old (unbox total)))
    (spawn-monitor (lambda () (set-box! total 100)))
    (recv (('down _ _ _) old))))
(define (define-amount! expression) (eval `(define (get-amount) ,expression)))
(define (reset!)
  (set-box! total 1)
  (define-amount! (if (get-environment-variable "CASE_CONTROL") '(read-and-overwrite!) 1)))
(define (run-update thunk)
  (guard (raised ((string-contains (error-object-message raised) "be lost") #f)) (thunk))
  (unbox total))

(await (async (lambda () total)))
(reset!)
(define double-total! (eval '(lambda () (set-box! total (+ (unbox total) (get-amount))))))
(define-amount! '(read-and-overwrite!))
(define closure-total (run-update double-total!))

(reset!)
(define (redefine-and-double!)
  (define-amount! '(read-and-overwrite!))
  (set-box! total (+ (unbox total) (get-amount))))
(define totals (list closure-total (run-update redefine-and-double!)))
(unless (equal? totals '(100 100)) (error "expected totals of (100 100):" totals))

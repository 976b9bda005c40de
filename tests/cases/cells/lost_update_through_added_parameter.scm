;; CELL7: a store that depends on a read of its cell is atomic, or raises. Here the read reaches an
;; operand of `+` through a parameter: the program doubles a total that another process sets to 100.
;; The serial orders give 100 and 200. In the control, the operand is a local variable.
;; case: severity=1 nodes=2
(define total (box 1))
(define (add-to-total! amount) (set-box! total (+ (unbox total) amount)))
(define (set-concurrently!)
  (spawn-monitor 'n1 (lambda () (set-box! total 100)))
  (recv (('down _ _ _) #t)))
(guard (raised ((string-contains (error-object-message raised) "be lost") #f))
  (let ((old (unbox total)))
    (set-concurrently!)
    (if (get-environment-variable "CASE_CONTROL")
        (set-box! total (+ (unbox total) old))
        (add-to-total! old))))
(unless (memv (unbox total) '(100 200)) (error "expected a total of 100 or 200" (unbox total)))

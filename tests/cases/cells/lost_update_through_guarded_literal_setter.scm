;; CELL7, docs/shared-cells.md: a store that depends on a read of its cell is atomic, or raises.
;; A test of the cell guards a call of a procedure that stores a literal, as in
;; (when (eq? state 'pending) (mark-filled!)). The store overwrites a newer content. It takes no second
;; read, and the same store raises if it is inline or if the literal is the setter's argument.
;; Cause (read): store_literal in builtins/sharing/cells.cpp sees only the tests of its own procedure.
;; case: severity=1 nodes=3
(define is-control? (get-environment-variable "CASE_CONTROL"))
(define total (box 0))
(define (add-concurrently!)
  (spawn-monitor 'n1 (lambda () (unless is-control? (box-add! total 100))))
  (recv (('down _ _ _) #t)))
(define (initialize-total!) (set-box! total 1))
(define (update-total!)
  (when (zero? (unbox total))
    (add-concurrently!)
    (initialize-total!)))

(define has-raised? (guard (raised ((error-object? raised) #t)) (update-total!) #f))
(define expected (cond (is-control? 1) (has-raised? 100) (else 101)))
(unless (= (unbox total) expected) (error "expected and actual total:" expected (unbox total)))

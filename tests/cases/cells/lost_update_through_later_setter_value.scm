;; CELL7, docs/shared-cells.md: a store that depends on a read of its cell is atomic, or raises.
;; The setter is a value that `eval` creates after its caller has been compiled.
;; case: severity=1 nodes=3
(define is-control? (get-environment-variable "CASE_CONTROL"))
(define total (box 0))
(define (update-total! setter)
  (let ((old (unbox total)))
    (await (async 'n1 (lambda () (unless is-control? (box-add! total 100)) #t)))
    (display (unbox total))
    (setter total (+ old 1))))

(define setter (eval '(lambda (cell value) (set-box! cell value))))
(define has-raised? (guard (raised ((error-object? raised) #t)) (update-total! setter) #f))
(define expected (cond (is-control? 1) (has-raised? 100) (else 101)))
(unless (= (unbox total) expected) (error "expected and actual total:" expected (unbox total)))

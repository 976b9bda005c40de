;; CELL7, docs/shared-cells.md: a store that depends on a read of its cell is atomic, or raises.
;; The table lists "a local variable's data, after a call whose name ends in `!`". The read is missed if
;; that call mutates a part that has a variable of its own, and the cell is read again before the store.
;; Cause (guessed): compiler/passes/mutated_variables.cpp marks `row`, and not `book`, from which it was taken.
;; case: severity=1 nodes=3
(define is-control? (get-environment-variable "CASE_CONTROL"))
(define total (box 0))
(define (add-concurrently!)
  (spawn-monitor 'n1 (lambda () (unless is-control? (box-add! total 100))))
  (recv (('down _ _ _) #t)))
(define (update-total!)
  (let* ((book (list (vector 0)))
         (row (car book)))
    (vector-set! row 0 (unbox total))
    (add-concurrently!)
    (display (unbox total))
    (set-box! total (+ 1 (vector-ref (car book) 0)))))

(define has-raised? (guard (raised ((error-object? raised) #t)) (update-total!) #f))
(define expected (cond (is-control? 1) (has-raised? 100) (else 101)))
(unless (= (unbox total) expected) (error "expected and actual total:" expected (unbox total)))

;; CELL7, docs/shared-cells.md: a store that depends on a read of its cell is atomic, or raises.
;; A task inherits the reads behind the variables that it captures, but does not pass them on
;; to a nested task, which overwrites a newer content. It takes no second read.
;; Cause (guessed): the inner `async` looks for the variable's reads in the outer task's own log, where
;; %inherit-reads! has stored them only as last reads (compiler/race_checks/message_reads.cpp, lib/boxes.scm).
;; case: severity=1 nodes=3
(define is-control? (get-environment-variable "CASE_CONTROL"))
(define total (box 0))
(define (add-concurrently!)
  (spawn-monitor 'n1 (lambda () (unless is-control? (box-add! total 100))))
  (recv (('down _ _ _) #t)))
(define (update-total!)
  (let ((old (unbox total)))
    (add-concurrently!)
    (await (async (lambda () (await (async (lambda () (set-box! total (+ old 1))))))))))

(define has-raised? (guard (raised ((error-object? raised) #t)) (update-total!) #f))
(define expected (cond (is-control? 1) (has-raised? 100) (else 101)))
(unless (= (unbox total) expected) (error "expected and actual total:" expected (unbox total)))

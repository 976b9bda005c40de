;; CELL7, docs/shared-cells.md: a store that depends on a read of its cell is atomic, or raises.
;; A value that a worker returns with `process-exit` carries no reads, unlike one that it sends,
;; so the watcher overwrites a newer content. It takes no second read.
;; Cause (read): exit_with_reason in builtins/processes/spawn.cpp attaches no reads.
;; case: severity=1 nodes=3
(define is-control? (get-environment-variable "CASE_CONTROL"))
(define total (box 0))
(define (add-concurrently!)
  (spawn-monitor 'n1 (lambda () (unless is-control? (box-add! total 100))))
  (recv (('down _ _ _) #t)))
(define (update-total!)
  (spawn-monitor (lambda () (process-exit (unbox total))))
  (recv (('down _ _ old) (add-concurrently!) (set-box! total (+ old 1)))))

(define has-raised? (guard (raised ((error-object? raised) #t)) (update-total!) #f))
(define expected (cond (is-control? 1) (has-raised? 100) (else 101)))
(unless (= (unbox total) expected) (error "expected and actual total:" expected (unbox total)))

;; CELL7, docs/shared-cells.md: a store that depends on a read of its cell is atomic, or raises.
;; In (when (> price best) (display best) (set-best! price)), the setter overwrites a newer content.
;; Cause (read in part): a call passes the reads of its arguments to a setter, but not those of the
;; enclosing tests, so the setter checks only the last read.
;; case: severity=1 nodes=3
(define is-control? (get-environment-variable "CASE_CONTROL"))
(define total (box 0))
(define (add-concurrently!)
  (spawn-monitor 'n1 (lambda () (unless is-control? (box-add! total 100))))
  (recv (('down _ _ _) #t)))
(define (set-total! value) (set-box! total value))
(define (update-total!)
  (when (zero? (unbox total))
    (add-concurrently!)
    (display (unbox total))
    (set-total! 1)))

(define has-raised? (guard (raised ((error-object? raised) #t)) (update-total!) #f))
(define expected (cond (is-control? 1) (has-raised? 100) (else 101)))
(unless (= (unbox total) expected) (error "expected and actual total:" expected (unbox total)))

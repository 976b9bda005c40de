;; CELL7, docs/shared-cells.md: a store that depends on a read of its cell is atomic, or raises.
;; A task inherits a parameter binding without the read behind it, and overwrites a newer content.
;; It takes no second read.
;; Cause (read in part): %attach-captured-reads covers only variables and the lists of a map.
;; case: severity=1 nodes=3
(define is-control? (get-environment-variable "CASE_CONTROL"))
(define total (box 0))
(define (add-concurrently!)
  (spawn-monitor 'n1 (lambda () (unless is-control? (box-add! total 100))))
  (recv (('down _ _ _) #t)))
(define base (make-parameter 0))
(define (update-total!)
  (parameterize ((base (unbox total)))
    (add-concurrently!)
    (await (async (lambda () (set-box! total (+ (base) 1)))))))

(define has-raised? (guard (raised ((error-object? raised) #t)) (update-total!) #f))
(define expected (cond (is-control? 1) (has-raised? 100) (else 101)))
(unless (= (unbox total) expected) (error "expected and actual total:" expected (unbox total)))

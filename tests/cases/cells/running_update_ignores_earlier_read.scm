;; An atomic form succeeds if its redefined callee could read the cell but does not, although the
;; process's last read is stale. With #t for `is-doubled?` and without `log-total`, the summaries,
;; reads and writes are the same, and an update is lost: lost_update_in_code_that_is_not_recompiled.
;; case: severity=3
(define total (box 1))
(define (read-and-overwrite!)
  (let ((old (unbox total)))
    (spawn-monitor (lambda () (set-box! total 100)))
    (recv (('down _ _ _) old))))
(define (log-total) (display (read-and-overwrite!) (open-output-string)))

(await (async (lambda () total)))
(eval '(define (get-amount is-doubled?) 1))
(define (redefine-and-add! is-doubled?)
  (eval '(define (get-amount is-doubled?) (if is-doubled? (read-and-overwrite!) 1)))
  (log-total)
  (set-box! total (+ (unbox total) (get-amount is-doubled?))))
(redefine-and-add! #f)
(unless (= (unbox total) 101) (error "expected a total of 101:" (unbox total)))

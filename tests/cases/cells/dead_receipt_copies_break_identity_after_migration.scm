;; Migration is invisible: one receipt of 1.6 MB that a process stores before and after `migrate!` is
;; one object in both cells. Only 2 copies are reachable at a time, far below the 64 MB of
;; docs/sending.md#limits, but the 42nd process fails. The control does not migrate.
;; Cause: unreachable copies count toward kMaxTotalSize in obtain_receipt_copy until they are freed,
;; some seconds later. n1 then stores the receipt itself, while n0 has stored a distinct copy.
;; case: severity=1 nodes=2
(define is-control (get-environment-variable "CASE_CONTROL"))
(define prices (make-vector 200000 0))
(define first-cell (await (async 'n0 (lambda () (box #f)))))
(define second-cell (await (async 'n0 (lambda () (box #f)))))
(define parent (self))
(do ((index 0 (+ index 1))) ((= index 100))
  (spawn-link 'n0 (lambda ()
                    (set-box! first-cell prices)
                    (unless is-control (migrate! 'n1))
                    (set-box! second-cell prices)
                    (send parent (eq? (unbox first-cell) (unbox second-cell)))))
  (unless (recv) (error "expected one object in both cells for process" index)))

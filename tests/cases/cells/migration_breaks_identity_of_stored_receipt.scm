;; A process stores its receipt of a large vector in two cells. The contents are `eq?` whether or not
;; it migrates between the stores (migration is invisible). The control does not migrate.
;; Cause: SegmentUse::receipt_ids does not migrate, so the second store makes a copy with a new id.
;; case: severity=3 nodes=2
(define prices (make-vector 200000 0))
(define first-cell (await (async 'n0 (lambda () (box #f)))))
(define second-cell (await (async 'n0 (lambda () (box #f)))))
(define is-control (get-environment-variable "CASE_CONTROL"))
(define parent (self))
(spawn-link 'n0 (lambda ()
                  (set-box! first-cell prices)
                  (unless is-control (migrate! (self) 'n1))
                  (set-box! second-cell prices)
                  (send parent (eq? (unbox first-cell) (unbox second-cell)))))
(unless (recv) (error "expected one object in both cells"))

;; One receipt of 1.6 MB that a process stores before and after `migrate!` is one object in both
;; cells, however many unreachable copies the nodes have yet to free. The control does not migrate.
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

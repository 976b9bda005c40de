;; The copies of a vector of 72 MB that two processes have received stay distinct in a cell. The
;; control's vector has 8 MB.
;; case: severity=1 nodes=1
(define row (make-vector (if (get-environment-variable "CASE_CONTROL") 1000000 9000000) 0))
(define rows (await (async 'n0 (lambda () (box '())))))
(do ((parent (self)) (index 0 (+ index 1))) ((= index 2))
  (spawn 'n0 (lambda () (set-box! rows (cons row (unbox rows))) (send parent #t)))
  (recv))
(when (apply eq? (unbox rows)) (error "expected 2 distinct objects"))

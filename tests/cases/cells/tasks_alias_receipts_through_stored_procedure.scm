;; The copies of a vector of 4 MB that two processes have received stay distinct when their tasks
;; store them through a procedure that they read from a cell. The control's vector has 1 MB.
;; case: severity=1 nodes=1
(define row (make-vector (if (get-environment-variable "CASE_CONTROL") 125000 500000) 0))
(define rows (await (async 'n0 (lambda () (box '())))))
(define adder (box (lambda (element) (set-box! rows (cons element (unbox rows))))))
(define (add-row!) ((unbox adder) row) #t)
(do ((parent (self)) (index 0 (+ index 1))) ((= index 2))
  (spawn 'n0 (lambda () (send parent (await (async 'n0 add-row!)))))
  (recv))
(when (apply eq? (unbox rows)) (error "expected 2 distinct objects"))

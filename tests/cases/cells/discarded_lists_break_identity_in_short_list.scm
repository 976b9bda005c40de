;; An element of a remote read of a list of 100 stores is in the next read. Only 101 stores are alive at
;; a time.
;; The control collects on the home after every 10 lists.
;; case: severity=1 nodes=1
(define is-control (get-environment-variable "CASE_CONTROL"))
(define orders (await (async 'n0 (lambda () (box '())))))
(define (add-order! index) (set-box! orders (cons (vector index) (unbox orders))))
(do ((batch 0 (+ batch 1))) ((= batch 400))
  (when (and is-control (zero? (modulo batch 10)))
    (collect-garbage)
    (await (async 'n0 (lambda () (collect-garbage) #t))))
  (box-swap! orders '())
  (for-each add-order! (iota 100))
  (let ((order (car (unbox orders))))
    (add-order! 100)
    (unless (memq order (unbox orders)) (error "expected the element in the list of batch" batch))))

;; An element of one remote read of a list of 40,000 stores is in the next read, after another store.
;; The control's list has 2,000.
;; case: severity=1 nodes=1
(define store-count (if (get-environment-variable "CASE_CONTROL") 2000 40000))
(define (add-order! orders) (set-box! orders (cons (vector 'order) (unbox orders))))
(define (make-orders)
  (do ((orders (box '())) (index 0 (+ index 1))) ((= index store-count) orders)
    (when (= index 0) (send (self) orders))
    (add-order! orders)))
(define orders (await (async 'n0 make-orders)))
(define order (car (unbox orders)))
(add-order! orders)
(unless (memq order (unbox orders)) (error "expected the element in the list"))

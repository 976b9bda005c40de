;; An element of one remote read of a list of 1,900 stores is in the next read, after another store.
;; Each store conses two elements, of 1 KB in all. The control's elements are small.
;; case: severity=1 nodes=1
(define element-length (if (get-environment-variable "CASE_CONTROL") 1 140))
(define (add-orders! orders)
  (box-update! orders (lambda (old) (cons* (make-vector element-length 0) (vector 'order) old))))
(define (make-orders)
  (do ((orders (box '())) (index 0 (+ index 1))) ((= index 1900) orders)
    (when (= index 0) (send (self) orders))
    (add-orders! orders)))
(define orders (await (async 'n0 make-orders)))
(define order (car (unbox orders)))
(add-orders! orders)
(unless (memq order (unbox orders)) (error "expected the element in the list"))

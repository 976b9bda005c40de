;; Two distinct vectors of 8 KB stay distinct when two tasks each add one to a shared list.
;; In the control, the vectors are not `equal?`.
;; case: severity=1 nodes=2
(define rows (box '()))
(define (add-row! initial-value)
  (let ((row (make-vector 1000 initial-value)))
    (await (async 'n0 (lambda () (set-box! rows (cons row (unbox rows))))))))
(add-row! 0)
(add-row! (if (get-environment-variable "CASE_CONTROL") 7 0))

(define copy (thaw (unbox rows)))
(vector-set! (car copy) 0 1)
(format #t "expected: 0~%actual: ~s~%" (vector-ref (cadr copy) 0))
(exit (zero? (vector-ref (cadr copy) 0)))

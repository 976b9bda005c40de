;; Two distinct vectors stay distinct when two tasks capture one each and add it to a shared list.
;; In the control, the vectors are not `equal?`.
;; case: severity=1 nodes=2
(define rows (box '()))
(define (add-row! initial-value)
  (let ((row (make-vector 3 initial-value)))
    (await (async 'n0 (lambda () (set-box! rows (cons row (unbox rows))))))))
(add-row! 0)
(add-row! (if (get-environment-variable "CASE_CONTROL") 7 0))

(define copy (thaw (unbox rows)))
(vector-set! (car copy) 0 1)
(format #t "expected: #(0 0 0)~%actual: ~s~%" (cadr copy))
(exit (equal? (cadr copy) #(0 0 0)))

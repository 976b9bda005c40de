;; A store that depends on a read made by the procedure of a box-update! raises if another process
;; wrote in between, also if the home of the box is another node.
;; case: nodes=3 severity=1
(define caller-node (if (get-environment-variable "CASE_CONTROL") 'n0 'n1))
(define balance (await (async 'n0 (lambda () (box 0)))))
(define peak (await (async 'n0 (lambda () (box 0)))))

(define (add-fee)
  (let ((observed (box-update! peak (lambda (old) (max old (unbox balance))))))
    (await (async 'n2 (lambda () (box-add! balance 100) #t)))
    (guard (raised ((error-object? raised) 'conflict))
      (set-box! balance (+ observed 1))
      (unbox balance))))

(define actual (await (async caller-node add-fee)))
(unless (memv actual '(conflict 101))
  (format #t "expected: conflict or 101~%actual: ~s~%" actual)
  (exit 1))

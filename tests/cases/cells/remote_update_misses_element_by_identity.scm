;; `box-update!` of a box on another node removes, by `eq?`, an element that its caller has read.
;; In the control, the shared box is on the caller's node.
;; case: nodes=2 severity=1
(define home (if (get-environment-variable "CASE_CONTROL") (current-node) (car (nodes))))
(define orders (await (async home (lambda () (box (list (list 1) (list 2)))))))
(define (remove-first-order!)
  (let ((order (car (unbox orders))))
    (box-update! orders (lambda (content) (remove (lambda (other) (eq? other order)) content)))))
(define actual (remove-first-order!))
(format #t "expected: ((2))~%actual: ~s~%" actual)
(exit (equal? actual '((2))))

;; A remote `box-update!` finds, by `eq?`, an element that its caller has read from another cell, and
;; that another node has stored. The control also reads the updated cell.
;; case: severity=1 nodes=1
(define catalog (await (async 'n0 (lambda () (box (map list (iota 1000)))))))
(define orders (await (async 'n0 (lambda () (box (list (car (unbox catalog))))))))
(define order (car (unbox catalog)))
(when (get-environment-variable "CASE_CONTROL") (unbox orders))
(unless (null? (let ((element order)) (box-update! orders (lambda (old) (delete element old eq?)))))
  (error "expected the element to be deleted"))

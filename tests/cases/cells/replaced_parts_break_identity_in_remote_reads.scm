;; An element of a remote read is in the next, although each store replaces a part of 24 KB.
;; The control's part is small.
;; case: severity=1 nodes=1
(define element-count (if (get-environment-variable "CASE_CONTROL") 3 3000))
(define state (await (async 'n0 (lambda () (box (list #f))))))
(define (advance-state! step)
  (box-update! state (lambda (old) (cons* (make-f64vector element-count 0.) (vector step) (cdr old)))))
(for-each advance-state! (iota 60))
(let ((element (cadr (unbox state))))
  (advance-state! 60)
  (unless (memq element (unbox state)) (error "expected the element in the list")))

;; An element of 8 KB of a remote read is in the next, although each store replaces a part of 80 KB.
;; The control's elements are small.
;; case: severity=1 nodes=1
(define element-length (if (get-environment-variable "CASE_CONTROL") 1 1000))
(define state (await (async 'n0 (lambda () (box (list #f))))))
(define (advance-state! step)
  (box-update! state (lambda (old)
                       (cons* (make-f64vector 10000 0.) (make-vector element-length step) (cdr old))))
  #t)
(for-each advance-state! (iota 200))
(let ((element (cadr (unbox state))))
  (advance-state! 200)
  (unless (memq element (unbox state)) (error "expected the element in the list")))

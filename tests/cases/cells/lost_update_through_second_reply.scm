;; Each reply of a server that answers two callers from one read carries that read.
;; The control passes the value in the first reply.
;; case: severity=1 nodes=1
(define is-control? (get-environment-variable "CASE_CONTROL"))
(define total (box 0))
(define (add-100!) (await (async (lambda () (box-add! total 100) #t))))
(add-100!)
(define result
  (guard (raised ((error-object? raised) 'conflict))
    (let ((server (spawn (lambda ()
                           (let* ((own (recv (('call from 'own) from)))
                                  (other (recv (('call from 'other) from)))
                                  (value (unbox total)))
                             (reply (if is-control? own other) value)
                             (reply (if is-control? other own) value))))))
      (spawn (lambda () (call server 'other)))
      (let ((old (call server 'own)))
        (add-100!)
        (set-box! total (+ old 1))))
    (unbox total)))
(unless (memv result '(conflict 201)) (error "expected 201 or a conflict" result))

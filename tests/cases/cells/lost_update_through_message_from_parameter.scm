;; A store is checked against the read behind a received message, also if the sender passed the
;; value to a procedure that sends it. The control sends it directly.
;; case: severity=1 nodes=1
(define is-control? (get-environment-variable "CASE_CONTROL"))
(define total (box 0))
(define parent (self))
(define (send-to-parent value) (send parent value))
(spawn 'n0 (if is-control?
               (lambda () (send parent (unbox total)))
               (lambda () (send-to-parent (unbox total)))))
(define result
  (let ((old (recv)))
    (await (async 'n0 (lambda () (box-add! total 100) #t)))
    (guard (raised ((error-object? raised) 'conflict))
      (set-box! total (+ old 1))
      (unbox total))))
(unless (memv result '(conflict 101)) (error "expected 101 or a conflict" result))

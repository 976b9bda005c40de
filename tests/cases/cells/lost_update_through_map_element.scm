;; A task's store is checked against the read behind its list element.
;; The control passes the value as a capture.
;; case: severity=1 nodes=1
(define is-control? (get-environment-variable "CASE_CONTROL"))
(define total (box 0))
(define (add-100!) (await (async (lambda () (box-add! total 100) #t))))
(add-100!)
(define result
  (guard (raised ((error-object? raised) 'conflict))
    (let ((old (unbox total)))
      (add-100!)
      (if is-control?
          (parallel-map (lambda (amount) (set-box! total (+ old amount))) (list 1))
          (parallel-map (lambda (base) (set-box! total (+ base 1))) (list old))))
    (unbox total)))
(unless (memv result '(conflict 201)) (error "expected 201 or a conflict" result))

;; A store through a setter is checked against the read that it depends on, also after a later read.
;; The control omits the later read.
;; case: severity=1 nodes=1
(define total (box 0))
(define (get-total) (unbox total))
(define (set-total! value) (set-box! total value))
(define (add-100!) (await (async 'n0 (lambda () (box-add! total 100) #t))))
(add-100!)
(define result
  (guard (raised ((error-object? raised) 'conflict))
    (let ((old (get-total)))
      (add-100!)
      (unless (get-environment-variable "CASE_CONTROL") (display (get-total)) (newline))
      (set-total! (+ old 1))
      (get-total))))
(unless (memv result '(conflict 201)) (error "expected 201 or a conflict" result))

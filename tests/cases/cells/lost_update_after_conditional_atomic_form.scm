;; No update is lost silently: the result of an atomic form counts as the last read if the calling
;; procedure uses it, also as the value of an `if`, `cond` or `let`. The control uses it directly.
;; case: nodes=2 severity=1
(define is-control (get-environment-variable "CASE_CONTROL"))
(define total (box 0))
(define (set-total! new-total) (set-box! total new-total))
(define (add-hundred!) (await (async (lambda () (box-add! total 100)))))
(define (charge-and-cap! has-fee?)
  (let ((new-total (if has-fee? (box-add! total 1) (box-add! total 0))))
    (add-hundred!)
    (set-total! (min new-total 1000))))
(define (charge-and-cap-directly! has-fee?)
  (let ((new-total (box-add! total (if has-fee? 1 0))))
    (add-hundred!)
    (set-total! (min new-total 1000))))
;; box-add! has been applied also if the store raises.
(guard (raised ((error-object? raised) #f))
  ((if is-control charge-and-cap-directly! charge-and-cap!) (pair? (nodes))))
(format #t "expected: 101~%actual: ~s~%" (unbox total))
(exit (= (unbox total) 101))

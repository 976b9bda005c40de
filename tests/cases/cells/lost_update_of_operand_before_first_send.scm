;; An operand's read counts although the box is first sent after it, and the update then reads the
;; box again. The control sends the box first.
;; case: severity=1
(define total (box 1))
(define (read-and-overwrite!)
  (let ((old (unbox total)))
    (spawn-monitor (lambda () (set-box! total 100)))
    (recv (('down _ _ _) old))))
(when (get-environment-variable "CASE_CONTROL") (await (async (lambda () total))))
(guard (raised ((string-contains (error-object-message raised) "be lost") #f))
  (set-box! total (+ (unbox total) (read-and-overwrite!))))
(unless (= (unbox total) 100) (error "expected a total of 100:" (unbox total)))

;; A message carries the read of a `let` variable, also if the sender reads the cell again before
;; it sends. Both reads precede the other write. The control omits the second read.
;; case: severity=1 nodes=2
(define is-control? (get-environment-variable "CASE_CONTROL"))
(define total (box 1))
(define (get-total) (unbox total))
(define parent (self))
(spawn (car (nodes))
       (lambda ()
         (let ((old (get-total)))
           (unless is-control? (format #t "the total is ~a~%" (get-total)))
           (send parent old))))
(define actual
  (let ((old (recv)))
    (spawn (car (nodes)) (lambda () (box-add! total 100) (send parent 'done)))
    (recv)
    (guard (raised ((string-contains (error-object-message raised) "would be lost") 'conflict))
      (set-box! total (+ old 1))
      (unbox total))))
(format #t "expected: conflict or 102~%actual: ~s~%" actual)
(exit (pair? (memv actual '(conflict 102))))

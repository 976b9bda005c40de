;; A store is a plain write if the process has not read the cell, or has stored a literal in it
;; since, and an atomic form whose result is unused is no read. That also holds for operations before
;; the cell's first send. The control sends each cell before those operations.
;; case: nodes=2 severity=2
(define is-control (get-environment-variable "CASE_CONTROL"))
(define (get-opening-balance) (string->number "7"))
(define (store-after-task prepare! add! store! get-content)
  (when is-control (await (async (lambda () (procedure? add!)))))
  (prepare!)
  (await (async add!))
  (guard (raised ((error-object? raised) 'raised))
    (store! (get-opening-balance))
    (get-content)))
(define-syntax check-variable
  (syntax-rules ()
    ((_ total form ...)
     (let ((total 0))
       (store-after-task (lambda () form ... #t) (lambda () (set! total (+ total 1)))
                         (lambda (new-total) (set! total new-total)) (lambda () total))))))
(define actual
  (list (check-variable total (set! total (+ total 1)))
        (check-variable total (number->string total) (set! total 0))
        (let ((total (box 0)))
          (store-after-task (lambda () (box-update! total -) #t) (lambda () (box-add! total 1) #t)
                            (lambda (new-total) (set-box! total new-total))
                            (lambda () (unbox total))))))
(format #t "expected: (7 7 7)~%actual: ~s~%" actual)
(exit (equal? actual '(7 7 7)))

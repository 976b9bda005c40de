(load "tests/scheme/check.scm")

(define parent (self))

(define (await-down ref)
  (recv (('down (? (lambda (other) (eq? other ref))) _ reason) reason)))

(define (get-exit-reason thunk)
  (let-values (((pid ref) (spawn-monitor thunk)))
    (await-down ref)))

(define (make-exited-pid)
  (let-values (((pid ref) (spawn-monitor (lambda () #t))))
    (await-down ref)
    pid))

(define (wait-forever) (recv ('never #f)))

(define (drain-mailbox)
  (recv (message (cons message (drain-mailbox)))
        (after 0 '())))

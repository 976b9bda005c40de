(load "tests/scheme/process/support.scm")

(trap-exits! #t)

(define (make-child name)
  (lambda ()
    (register! name (self))
    (send parent (list 'started name))
    (process-exit (recv))))

(define (await-starts names)
  (for-each (lambda (name) (recv (('started other) (where (eq? other name)) #t))) names))

(define (await-exit pid)
  (recv (('exit other reason) (where (eq? other pid)) reason)))

(define (check-restarts strategy expected)
  (let* ((names '(first second third))
         (supervisor (supervise strategy (map make-child names) 1 600)))
    (await-starts names)
    (let ((pids (map whereis names)))
      (send (whereis 'second) 'failed)
      (await-starts expected)
      (check-equal (remove (lambda (name) (memq (whereis name) pids)) names) expected))
    (send (whereis 'first) 'failed-again)
    (check-equal (await-exit supervisor) 'failed-again)
    (check-equal (map whereis names) '(#f #f #f))))

(check-restarts 'one-for-one '(second))
(check-restarts 'one-for-all '(first second third))
(check-restarts 'rest-for-one '(second third))

;; A normal exit is no failure, and is not restarted.
(let ((supervisor (supervise 'one-for-one (map make-child '(first second)) 0 600)))
  (await-starts '(first second))
  (let ((ref (monitor (whereis 'first))))
    (send (whereis 'first) 'normal)
    (await-down ref))
  (send (whereis 'second) 'failed)
  (check-equal (await-exit supervisor) 'failed)
  (check-equal (drain-mailbox) '()))

(check-error-message (supervise 'unknown '()) "strategy must be")

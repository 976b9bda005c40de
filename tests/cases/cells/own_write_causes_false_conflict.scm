;; A computed store raises only if another process wrote the cell after the last read. The process's
;; own write between a task's read and its `await` is no conflict. The control omits that write.
;; case: nodes=2 severity=2
(define rate 0)
(define (set-rate! new-rate) (set! rate new-rate))
(await (async (lambda () (set-rate! 1))))  ; The only write by another process precedes every read.
(define parent (self))
(define task (async (lambda () (let ((price (* 100 rate))) (send parent 'has-read) price))))
(recv ('has-read #t))
(unless (get-environment-variable "CASE_CONTROL") (set-rate! 2))
(await task)
(define actual (guard (raised ((error-object? raised) (error-object-message raised)))
                 (set-rate! 3)
                 rate))
(format #t "expected: 3~%actual: ~s~%" actual)
(exit (eqv? actual 3))

;; No update is lost silently: a computed store raises if another process wrote the cell since this
;; process last read it. A task's reads do not replace that last read, also if it preceded the
;; cell's first send. The control sends the cell before the read.
;; case: nodes=2 severity=1
(define total 0)
(define (get-total) total)
(define (set-total! new-total) (set! total new-total))
(define (book-trade!) (set-total! (+ (get-total) 100)) 1)
(when (get-environment-variable "CASE_CONTROL") (await (async (lambda () (procedure? get-total)))))
(define expected
  (guard (raised ((error-object? raised) 100))
    (set-total! (+ (get-total) (await (async book-trade!))))
    101))
(format #t "expected: ~s~%actual: ~s~%" expected total)
(exit (= total expected))

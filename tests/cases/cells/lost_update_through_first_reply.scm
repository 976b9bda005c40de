;; No update is lost silently: the reads of a replying process count as the caller's, also if the
;; reply is the cell's first send. The control sends the cell before the read.
;; case: nodes=2 severity=1
(define is-control (get-environment-variable "CASE_CONTROL"))
(define (serve-account)
  (let ((balance (box 0)))
    (when is-control (send (self) balance))
    (recv (('call from _) (reply from (cons balance (unbox balance)))))))
(define account (call (spawn (first (nodes)) serve-account) 'open))
(define balance (car account))
(await (async (lambda () (box-add! balance 100))))
(define expected
  (guard (raised ((error-object? raised) 100)) (set-box! balance (+ (cdr account) 1)) 101))
(format #t "expected: ~s~%actual: ~s~%" expected (unbox balance))
(exit (= (unbox balance) expected))

;; A vectorized loop is preempted like interpreted code, so `kill` ends it within
;; `timeout` although each iteration searches a long list for a few milliseconds.
;; The control omits the scan of a short list, during which the loop is vectorized.
;; case: severity=2
(define timeout 1)
(define warm-up-count (if (get-environment-variable "CASE_CONTROL") 0 3000000))
(define (scan-trades excluded-ids trade-count)
  (f64vector-tabulate
   (lambda (index) (if (member (- -1 index) excluded-ids) 1.0 (exp (sin (* index 1e-6)))))
   trade-count))
(define parent (self))
(define child
  (spawn (lambda ()
           (let ((excluded-ids (iota 2000000)))
             (scan-trades '(1 2 3) warm-up-count)
             (send parent 'started)
             (scan-trades excluded-ids 1000000)))))
(recv ('started #t))
(sleep 0.1)
(monitor child)
(kill child)
(define actual (recv (('down _ _ reason) reason) (after timeout 'timeout)))
(format #t "expected: killed~%actual: ~s~%" actual)
(exit (eq? actual 'killed))

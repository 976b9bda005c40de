;; docs/sending.md, "Large values": a later send of a large structure takes microseconds. That
;; holds for a parameter binding of an `async`, also if the task captures one small object that
;; the binding reaches, as in 0.3.0. The control captures an equal copy of that object.
;; case: nodes=1 severity=2
(define is-control (get-environment-variable "CASE_CONTROL"))
(define settings (vector 'usd))
(define captured-settings (if is-control (vector 'usd) settings))
(define current-market (make-parameter #f))

(define (run-task)
  (await (async (lambda () (list (vector-ref captured-settings 0) (cadr (current-market)))))))

(define seconds
  (parameterize ((current-market (cons settings (map vector (iota 300000)))))
    (run-task)
    (run-task)
    (let ((start (current-jiffy)))
      (do ((count 0 (+ count 1))) ((= count 50)) (run-task))
      (/ (- (current-jiffy) start) (inexact (jiffies-per-second))))))
(format #t "expected: 50 tasks in under 0.5 s~%actual: ~,2F s~%" seconds)
(exit (< seconds 0.5))

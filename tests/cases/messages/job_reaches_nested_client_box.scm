;; `job-submit` raises if its thunk reaches a box of a client through the cells of servers, and
;; leaves the name free. A cycle of servers' boxes is accepted.
;; case: nodes=2 severity=3
(define client-box (box 1))
(define (make-server-box node content) (await (async node (lambda () (box content)))))
(define inner-box
  (if (get-environment-variable "CASE_CONTROL")
      (box client-box)
      (make-server-box (second (nodes)) (vector (lambda () client-box)))))
(define outer-box (make-server-box (first (nodes)) (list inner-box)))
(define (submit-job)
  (guard (raised ((error-object? raised) 'error))
    (job-result (job-submit 'nested (lambda () (length (unbox outer-box)))))))
(define first-result (submit-job))
(set-box! inner-box outer-box)
(define actual (list first-result (submit-job)))
(unless (equal? actual '(error 1))
  (format #t "expected: (error 1)~%actual: ~s~%" actual)
  (exit 1))

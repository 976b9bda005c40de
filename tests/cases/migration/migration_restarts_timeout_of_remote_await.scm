;; The timeout of an `await` of another node's task continues across migrations.
;; case: severity=3 nodes=3
(define task (async (lambda () (sleep 100))))
(define parent (self))
(define waiter
  (spawn 'n0 (lambda ()
               (let ((start-time (current-second)))
                 (guard (raised ((timeout-error? raised) #f)) (await task 2))
                 (send parent (- (current-second) start-time))))))
(unless (get-environment-variable "CASE_CONTROL")
  (guard (raised ((no-process-error? raised) #f))
    (for-each (lambda (node) (sleep 1.5) (migrate! waiter node)) '(n1 n2 n0))))
(define seconds (recv))
(unless (< seconds 3.4) (error "expected a timeout after 2 s, but it took" seconds))

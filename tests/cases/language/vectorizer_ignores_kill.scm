;; `kill` promptly ends a process, also while its hot loop is being compiled. The loop
;; has a generated `cond` with 4,000 clauses.
;; case: severity=2
(define iteration-count (if (get-environment-variable "CASE_CONTROL") 2 5000))
(define sum-rates
  (eval `(lambda (codes)
           (do ((index 0 (+ index 1))
                (sum 0.0 (let ((code (f64vector-ref codes index)))
                           (+ sum (cond ,@(list-tabulate 4000 (lambda (key) `((= code ,key) ,key)))
                                        (else 0))))))
               ((= index (f64vector-length codes)) sum)))))
(define-values (pid ref) (spawn-monitor (lambda () (sum-rates (make-f64vector iteration-count 1.0)))))
(sleep 2)
(kill pid)
(recv (('down _ _ _) #t)
      (after 3
        (display "expected: an exit within 3 s of the kill\nactual: the process is running\n")
        (flush-output-port)
        (emergency-exit 1)))

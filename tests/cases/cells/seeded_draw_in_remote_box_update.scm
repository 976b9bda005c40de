;; case: nodes=2 severity=1
;; The seed determines the random numbers of a process's tasks on any number of nodes, also
;; if they are drawn in the procedure of a `box-update!`. The control draws before the update.
(define is-control (get-environment-variable "CASE_CONTROL"))
(define (simulate-total)
  (define total (box 0))
  (random-source-pseudo-randomize! default-random-source 42 0)
  (parallel-map (lambda (path)
                  (if is-control
                      (let ((loss (random-integer 1000000000)))
                        (box-update! total (lambda (sum) (+ sum loss))))
                      (box-update! total (lambda (sum) (+ sum (random-integer 1000000000))))))
                (iota 10))
  (unbox total))
(define expected (simulate-total))
(define actual (simulate-total))
(format #t "expected: ~s~%actual: ~s~%" expected actual)
(exit (= expected actual))

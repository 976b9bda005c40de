;; A procedure that needs the end of a list raises for a circular one. Traversals that call a
;; procedure for each element do not return, but can be killed, and one that escapes
;; from the ring has its result.
;; case: severity=3
(define (run-call procedure timeout)
  (let*-values (((parent) (self))
                ((child ref) (spawn-monitor
                               (lambda ()
                                 (send parent (guard (raised (#t 'raised))
                                                (procedure (circular-list 1 2 3))))))))
    (define (await-exit outcome) (recv (('down _ _ _) outcome) (after 10 'still-running)))
    (recv (outcome (await-exit outcome)) (after timeout (kill child) (await-exit 'killed)))))
(define (sum-past-ten items)
  (call/cc (lambda (return)
             (fold (lambda (item sum) (if (> sum 10) (return sum) (+ sum item))) 0 items))))
(define actual
  (append (map (lambda (procedure) (run-call procedure 10))
               (list length last (lambda (items) (member 5 items))
                     (lambda (items) (take-right items 1)) sum-past-ten))
          (map (lambda (procedure) (run-call procedure 0.3))
               (list (lambda (items) (fold max 0 items)) (lambda (items) (member 5 items =))))))
(define expected '(raised raised raised raised 12 killed killed))
(format #t "expected: ~s~%actual: ~s~%" expected actual)
(exit (equal? expected actual))

;; A procedure that needs the end of a list raises on a circular one, within `timeout`.
;; The control calls `length`, `last` and `member` without a comparison procedure.
;; case: severity=3
(define timeout 3)
(define calls
  (if (get-environment-variable "CASE_CONTROL")
      `((length . ,length) (last . ,last) (member . ,(lambda (items) (member 5 items))))
      `((take-right . ,(lambda (items) (take-right items 1)))
        (fold . ,(lambda (items) (fold max 0 items)))
        (member . ,(lambda (items) (member 5 items =))))))
(define (run-call procedure)
  (let* ((parent (self))
         (child (spawn (lambda ()
                         (send parent (guard (raised (#t 'raised))
                                        (procedure (circular-list 1 2 3))
                                        'returned))))))
    (recv (outcome outcome) (after timeout (kill child) 'timeout))))
(define actual (map (lambda (entry) (list (car entry) (run-call (cdr entry)))) calls))
(define expected (map (lambda (entry) (list (car entry) 'raised)) calls))
(format #t "expected: ~s~%actual: ~s~%" expected actual)
(exit (equal? expected actual))

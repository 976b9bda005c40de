;; docs/processes.md: the error of a `call` has the server's exit reason as an irritant, also if
;; that reason depends on a read of a shared cell.
;; case: severity=1
(define control? (get-environment-variable "CASE_CONTROL"))
(define (check-equal expected actual)
  (unless (equal? expected actual) (error "expected and actual differ:" expected actual)))
(define balance (box 7))
(define server
  (spawn (lambda ()
           (recv (('call from _)
                  (if control?
                      (process-exit (list 'overdrawn 7))
                      (process-exit (list 'overdrawn (unbox balance)))))))))
(check-equal '(overdrawn 7)
             (guard (raised (#t (cadr (error-object-irritants raised)))) (call server 'withdraw)))

;; Definitions that the cases of checked stores include.

(define (try-store thunk)
  (guard (raised ((string-contains (error-object-message raised) "would be lost") 'conflict))
    (thunk)
    'stored))
(define (add-concurrently! cell)
  (spawn-monitor (lambda () (box-add! cell 100)))
  (recv (('down _ _ _) #t)))
(define (check-outcomes expected actual)
  (unless (equal? expected actual) (error "expected and actual outcomes:" expected actual)))

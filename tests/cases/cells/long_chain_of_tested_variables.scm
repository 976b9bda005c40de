;; A procedure with 2,000 escaping tests, each of a new computed variable, compiles, and its last
;; store is still checked.
;; case: severity=3
(define total 0)
(define (set-total! value) (set! total value))
(define setters (list set-total!))
(define (make-step index)
  (let ((name (string->symbol (format #f "value-~a" index))))
    `((define ,name (compute ,index))
      (when (< ,name total) (error "below the total:" ,name))
      (set-total! ,name))))
(define count-up!
  (eval `(lambda (compute pause)
           ,@(append-map make-step (iota 2000))
           (pause)
           (set-total! 0)
           (list value-1 value-700 value-1999 total))))
(define (add-concurrently!)
  (spawn-monitor (lambda () (set! total (+ total 100))))
  (recv (('down _ _ _) #t)))
(define actual
  (let ((uncontended (count-up! values list)))
    (list uncontended
          (guard (raised ((string-contains (error-object-message raised) "be lost") total))
            (count-up! values add-concurrently!)))))
(format #t "expected: ((1 700 1999 0) 2099)~%actual: ~s~%" actual)
(exit (equal? actual '((1 700 1999 0) 2099)))

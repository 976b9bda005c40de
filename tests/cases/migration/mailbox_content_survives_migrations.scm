;; Every kind of waiting message keeps its content and order through repeated migrations.
;; case: nodes=2 severity=1 sanitized
(define gate (box #f))
(define counter (box 0))
(define prices (make-f64vector 200000 1.5))
(define messages
  (list 1 "text" (iota 100) (list 'prices prices) (list 'prices prices) (freeze (iota 5000))
        (list 'cell counter) #f (iota 300000) (make-string 40000 #\x) 2.5))

(define (send-messages pid) (for-each (lambda (message) (send pid message)) messages))
(define (take-messages) (recv (message (cons message (take-messages))) (after 0 '())))

(define parent (self))
(define receiver
  (spawn 'n0 (lambda ()
               (send-messages (self))
               (spawn-monitor (lambda () (process-exit (list 'finished prices))))
               (sleep 0.2)
               (send parent 'ready)
               (do () ((unbox gate)) (sleep 0.01))
               (send parent (take-messages)))))
(recv ('ready #t))
(for-each (lambda (node) (send-messages receiver) (migrate! receiver node)) '(n1 n0 n1))
(set-box! gate #t)

(define received (recv))
(define message-count (length messages))
(unless (and (equal? (take received message-count) messages)
             (equal? (last (list-ref received message-count)) (list 'finished prices))
             (equal? (drop received (+ message-count 1)) (append messages messages messages)))
  (error "the mailbox differs; its message count is" (length received)))

;; Messages, spawns, links, monitors and calls between nodes.
(load "tests/scheme/cluster/support.scm")

(define (serve-echo) (recv (('call from request) (reply from request) (serve-echo)) ('stop #t)))
(define main (self))

(check-equal (nodes) '(n0 n1 n2))
(check-true (not (memq (current-node) (nodes))))

;; A child on each node can name the client's node, and spawn there.
(for-each (lambda (node)
            (let ((pid (spawn node (lambda ()
                                     (spawn (node-of main) (lambda () (send main (current-node))))
                                     (recv)))))
              (check-equal (receive-message) (current-node))
              (check-equal (node-of pid) node)
              (kill pid)))
          (nodes))

;; The sender outruns the channel's window, and has to wait.
(let ((receiver (spawn 'n1 (lambda ()
                             (do ((expected 0 (+ expected 1))) ((= expected 20000) (send main 'done))
                               (recv ((index . _) (unless (= index expected) (send main index))))))))
      (padding (make-bytevector 1000)))
  (do ((index 0 (+ index 1))) ((= index 20000)) (send receiver (cons index padding)))
  (check-equal (receive-message) 'done))

;; A small message does not overtake one that waits for a transfer.
(let ((receiver (spawn 'n2 (lambda () (let* ((a (recv)) (b (recv))) (send main (list (vector? a) b)))))))
  (send receiver (freeze (make-vector 1000000 1)))
  (send receiver #f)
  (check-equal (receive-message) '(#t #f)))

;; A third node's message may reach a pid before its spawn, which waits for a transfer, does.
(let* ((relay (spawn 'n0 (lambda () (send (recv) 'early))))
       (large (freeze (make-vector 2000000 2)))
       (child (spawn 'n1 (lambda () (send main (cons (recv) (vector-length large)))))))
  (send relay child)
  (check-equal (receive-message) '(early . 2000000)))

;; Spawns outlast several leases, and their pids are distinct.
(let ((seen (make-hash-table eq?)))
  (do ((index 0 (+ index 1))) ((= index 5000)) (spawn 'n0 (lambda () (send main (self)))))
  (do ((index 0 (+ index 1))) ((= index 5000)) (hash-table-set! seen (receive-message) #t))
  (check-equal (hash-table-size seen) 5000))

(let-values (((pid ref) (spawn-monitor 'n1 (lambda () (send main 'last) (raise '(failed 1))))))
  (check-equal (receive-message) 'last)
  (check-equal (receive-message) `(down ,ref ,pid (failed 1)))
  (let ((ref (monitor pid))) (check-equal (receive-message) `(down ,ref ,pid no-process)))
  (check-raises no-process-error? (send/ack pid 1))
  (check-raises no-process-error? (call pid 1))
  (check-raises no-process-error? (process-info pid))
  (check-equal (try-send pid 1) #t))

(trap-exits! #t)
(let ((pid (spawn-link 'n2 (lambda () (recv)))))
  (kill pid)
  (check-equal (receive-message) `(exit ,pid killed)))

(let* ((pid (spawn-link 'n2 (lambda () (register! 'echo (self)) (serve-echo))))
       (withdrawn (monitor pid))
       (ref (monitor pid)))
  (check-equal (call pid '(1 2)) '(1 2))
  (check-equal (call pid #f) #f)
  (check-equal (whereis 'echo 'n2) pid)
  (check-equal (whereis 'echo 'n1) #f)
  (check-equal (assq 'node (process-info pid)) '(node . n2))
  (unlink pid)
  (demonitor withdrawn)
  (send/ack pid 'stop)
  (check-equal (receive-message) `(down ,ref ,pid normal))
  (check-equal (recv (message message) (after 0.05 'empty)) 'empty))

(check-raises node-down-error? (spawn 'absent (lambda () 1)))
(check-raises node-down-error? (whereis 'echo 'absent))
(check-raises node-down-error? (node-stats 'absent))
(let ((ref (monitor-node 'absent))) (check-equal (receive-message) `(down ,ref absent node-down)))

(let ((statistics (node-stats 'n1)))
  (for-each (lambda (name) (check-true (real? (cdr (assq name statistics)))))
            '(process-count messages-sent bytes-sent bytes-received proxy-requests-served
              exported-objects symbol-count code-bytes cpu-seconds resident-bytes))
  (check-true (> (cdr (assq 'bytes-received statistics)) 1000000)))

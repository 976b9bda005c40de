;; `spawn-daemon` follows cells through several homes, and through cycles, to a cell of the client.

(load "tests/scheme/cluster/support.scm")

(define (wrap-in-boxes value server-indexes)
  (fold (lambda (index inner) (run-on (get-server index) (lambda () (box (list inner)))))
        value
        server-indexes))

(for-each
 (lambda (server-indexes)
   (let* ((innermost (wrap-in-boxes #f '(0)))
          (outermost (wrap-in-boxes innermost server-indexes))
          (other (wrap-in-boxes 1 '(1 2))))
     (define (start-daemon) (spawn-daemon (get-server 0) (lambda () (list other outermost))))
     (set-box! innermost outermost)
     (check-equal (pid? (start-daemon)) #t)
     (set-box! innermost (list outermost (box 'client)))
     (for-each (lambda (node)
                 (check-raises (lambda (raised)
                                 (string-contains (error-object-message raised) "is a client"))
                               (run-on node start-daemon)))
               (list (current-node) (get-server 1)))))
 '(() (0 0 0) (1) (1 0 2 2 1 0)))

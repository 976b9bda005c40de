;; A server that passes on the replies from a large snapshot caches the reads that it exports. Random
;; programs must give the same outcomes as with a small snapshot, whose reads are never cached.

(load "tests/scheme/cluster/support.scm")

(define used-cell-count 2)

(define (serve-snapshot cells)
  (let ((snapshot (list->vector (map (lambda (cell) (unbox cell)) cells))))
    (let serve-request ()
      (recv (('call from 'refresh) (reply from #t) (serve-snapshot cells))
            (('call from index) (reply from (vector-ref snapshot index)) (serve-request))))))

(define (call-servers servers index) (fold (lambda (server sum) (+ sum (call server index))) 0 servers))

(define (forward-calls)
  (recv (('call from ('run thunk)) (thunk) (reply from #t))
        (('call from ('add cell servers index))
         (let ((content (unbox cell))) (reply from (+ content (call-servers servers index)))))
        (('call from (servers index)) (reply from (call-servers servers index))))
  (forward-calls))

(define (run-step rng cells servers forwarder)
  (let* ((index (rng-integer! rng used-cell-count))
         (cell (list-ref cells index))
         (targets (case (rng-integer! rng 6) ((0) servers) ((1) (cdr servers)) (else (take servers 1)))))
    (define (forward-call) (call forwarder (list targets index)))
    (define (run-in-forwarder thunk) (call forwarder (list 'run thunk)))
    (case (rng-integer! rng 12)
      ((0) (spawn-monitor (lambda () (box-add! cell 100) #t)) (recv (('down _ _ _) #t)))
      ((1) (run-in-forwarder (lambda () (number->string (unbox cell)))))
      ((2) (run-in-forwarder (lambda () (set-box! cell 0))))
      ((3) (run-in-forwarder (lambda () (box-add! cell 1) #t)))
      ((4 5) (for-each (lambda (server) (call server 'refresh) (call server 0)) servers))
      ((6) (set-box! cell 0))
      (else #f))
    (do ((count (rng-integer! rng 7) (- count 1))) ((= count 0)) (forward-call))
    ;; A new process has only the reads of one reply.
    (let ((request (if (= (rng-integer! rng 5) 0)
                       (list 'add (list-ref cells (rng-integer! rng 3)) targets index)
                       (list targets index))))
      (if (= (rng-integer! rng 2) 0)
          (run-on (current-node) (lambda () (set-box! cell (+ (call forwarder request) 1)) #t))
          (set-box! cell (+ (call forwarder request) 1))))
    'stored))

(define (list-outcomes seed cell-count)
  (run-on (get-server 0)
          (lambda ()
            (let* ((rng (make-rng seed))
                   (cells (map box (make-list cell-count 1)))
                   (servers (list-tabulate 2 (lambda (index) (spawn (lambda () (serve-snapshot cells))))))
                   (forwarder (spawn (get-server (modulo seed 2)) forward-calls)))
              ;; A server answers only after it has read the cells, so no later step races with that.
              (call-servers servers 0)
              (let ((outcomes
                     (list-tabulate
                      100
                      (lambda (step)
                        (guard (raised ((string-contains (error-object-message raised) "be lost")
                                        'conflict))
                          (run-step rng cells servers forwarder))))))
                (for-each (lambda (pid) (kill pid)) (cons forwarder servers))
                (append outcomes (map unbox (take cells used-cell-count))))))))

(do ((seed 0 (+ seed 1))) ((= seed 8))
  (let ((expected (list-outcomes seed 3)))
    (check-equal (and (memq 'conflict expected) (memq 'stored expected) #t) #t)
    (check-equal (list-outcomes seed 150) expected)))

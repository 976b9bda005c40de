;; The hot cell, large graph, symbol and code churn, and migration that run beside the risk jobs.
;; Each round returns whether its answer was right.

(define (run-hot-cell-round process-count)
  (let ((counter (box 0))
        (count-per-node (quotient process-count (length (nodes)))))
    (let ((counts (map-on-servers (lambda ()
                                    (length (map-in-processes (lambda (index) (box-add! counter 1))
                                                              (iota count-per-node)))))))
      (= (unbox counter) (apply + counts)))))

(define (map-on-servers thunk)
  (map await (map (lambda (node) (async node thunk)) (nodes))))

;; A ring of vertices #(next shared index), about 40 bytes each with the vector that lists them.
(define (make-cyclic-graph vertex-count)
  (let ((vertices (make-vector vertex-count #f))
        (shared (list 'shared)))
    (do ((index 0 (+ index 1)))
        ((= index vertex-count))
      (vector-set! vertices index (vector #f shared index)))
    (do ((index 0 (+ index 1)))
        ((= index vertex-count) vertices)
      (vector-set! (vector-ref vertices index) 0
                   (vector-ref vertices (remainder (+ index 1) vertex-count))))))

(define (check-cyclic-graph graph)
  (let ((first-vertex (vector-ref graph 0))
        (last-vertex (vector-ref graph (- (vector-length graph) 1))))
    (and (eq? (vector-ref last-vertex 0) first-vertex)
         (eq? (vector-ref last-vertex 1) (vector-ref first-vertex 1)))))

;; Checks each graph that it receives, and holds it until the next one arrives.
(define (run-graph-holder)
  (let loop ((held-graph #f))
    (recv (('call from graph)
           (reply from (and (check-cyclic-graph graph)
                            (or (not held-graph) (check-cyclic-graph held-graph))))
           (loop graph))
          (after 600 #f))))

(define (run-code-churn-round round)
  (let* ((names (map (lambda (index) (format "symbol-~a-~a" round index)) (iota 100)))
         (procedure (eval `(lambda (names) (cons ,round (map string->symbol names)))
                          (environment '(scheme base))))
         (expected (list (procedure-hash procedure) (procedure names))))
    (every (lambda (actual) (equal? actual expected))
           (map-on-servers (lambda () (list (procedure-hash procedure) (procedure names)))))))

;; Sends numbered messages to a process while it moves between random servers.
(define (run-migration-round)
  (define (choose-server) (let ((servers (nodes)))
                            (list-ref servers (random-integer (length servers)))))
  (let ((process (spawn (choose-server)
                        (lambda ()
                          (let loop ((received '()))
                            (recv (('call from 'report) (reply from (reverse received)))
                                  (number (when (zero? (remainder number 10))
                                            (guard (raised ((node-down-error? raised) #f))
                                              (migrate! (choose-server))))
                                          (loop (cons number received)))
                                  (after 60 #f)))))))
    (for-each (lambda (number) (send process number) (sleep 0.002)) (iota 100))
    (equal? (call process 'report) (iota 100))))

;; Calls (run-round index) every `period` seconds from `offset` to `duration` seconds. Returns the
;; numbers of right rounds, wrong rounds and rounds that raised node-down outside the failure phase.
(define (repeat-rounds offset duration period run-round)
  (let ((start-time (get-monotonic-seconds)))
    (define (get-elapsed-time) (- (get-monotonic-seconds) start-time))
    (define (overlaps-failure? round-start)
      (< (max round-start failure-start-time) (min (get-elapsed-time) recovery-time)))
    (let loop ((index 0) (counts '(0 0 0)))
      (let ((round-start (max (get-elapsed-time) (+ offset (* index period)))))
        (if (>= round-start duration)
            counts
            (begin
              (sleep (max 0 (- round-start (get-elapsed-time))))
              (loop (+ index 1)
                    (map + counts (guard (raised ((node-down-error? raised)
                                                  (list 0 0 (if (overlaps-failure? round-start) 0 1))))
                                    (if (run-round index) '(1 0 0) '(0 1 0)))))))))))

;; Like repeat-rounds, but the drivers run the rounds in rotation.
(define (repeat-shared-rounds duration period run-round)
  (repeat-rounds (* period driver-index) duration (* period driver-count)
                 (lambda (index) (run-round (+ (* index driver-count) driver-index)))))

;; A round of the large graph is one send. Each driver sends to its share of the servers.
(define (run-background-load kind duration scale)
  (case kind
    ((hot-cell)
     (repeat-shared-rounds duration 10
                           (lambda (index) (run-hot-cell-round (exact (ceiling (* scale 20000)))))))
    ((large-graph)
     (let* ((graph (make-cyclic-graph (exact (ceiling (* scale 1250000)))))
            (servers (nodes))
            (holders (filter-map (lambda (node index)
                                   (and (= (remainder index driver-count) driver-index)
                                        (spawn node run-graph-holder)))
                                 servers
                                 (iota (length servers)))))
       (repeat-rounds 0 duration (/ 10 (length holders))
                      (lambda (index)
                        (call (list-ref holders (remainder index (length holders))) graph)))))
    ((code-churn) (repeat-shared-rounds duration 2 run-code-churn-round))
    ((migration) (repeat-rounds 0 duration 0.25 (lambda (index) (run-migration-round))))))

;; Workers that each set one field of a cyclic graph of 50 MB, and read it back through an edge.
;; Usage: alate run bench/compute/segment_writes.scm -- WORKER-COUNT [copy]
;; With `copy`, each worker also passes the graph to a built-in procedure, which forces a private copy.

(load "../measurement.scm")

(define-record-type node
  (make-node weight next)
  node?
  (weight node-weight set-node-weight!)
  (next node-next set-node-next!))

(define (make-ring node-count)
  (let ((first (make-node 0 #f)))
    (set-node-next! first (fold make-node first (iota (- node-count 1) 1)))
    first))

(define (run-workers graph worker-count copy?)
  (let ((parent (self)))
    (do ((index 0 (+ index 1))) ((= index worker-count))
      (spawn-link (lambda ()
                    (set-node-weight! (node-next graph) index)
                    (when copy? (frozen? graph))
                    (send parent (node-weight (node-next graph))))))
    (sum-messages worker-count)))

(let* ((worker-count (string->number (cadr (command-line))))
       (graph (make-ring 1560000))
       (start (get-seconds))
       (total (run-workers graph worker-count (member "copy" (command-line))))
       (milliseconds (exact (round (* 1000 (- (get-seconds) start))))))
  (unless (and (= total (apply + (iota worker-count))) (= (node-weight (node-next graph)) 1559999))
    (error "wrong answer" total))
  (display (format "~a workers: ~a ms, ~a CPU seconds~%"
                   worker-count milliseconds (get-statistic 'cpu-seconds (current-node)))))

;; 24 workers map over one unmodified vector of 8 MB, and their tasks add to a progress counter.
;; Each node holds a few copies of it (docs/sending.md: "one transfer and one copy per node").
;; The control has no counter.
;; case: severity=2 nodes=3 threads=2
(define prices (make-vector 1000000 1))
(define progress (box 0))
(define is-control (get-environment-variable "CASE_CONTROL"))
(define (run-worker)
  (parallel-map (if is-control (lambda (index) (sleep 0.05) (vector-ref prices index))
                    (lambda (index) (sleep 0.05) (box-add! progress 1) (vector-ref prices index)))
                (iota 12)))
(define parent (self))
(do ((index 0 (+ index 1))) ((= index 24))
  (spawn-link (list-ref (nodes) (modulo index (length (nodes)))) (lambda () (run-worker) (send parent 'done))))
(do ((index 0 (+ index 1))) ((= index 24)) (recv))
(define resident-sizes (map (lambda (node) (cdr (assq 'resident-bytes (node-stats node)))) (nodes)))
(when (> (apply max resident-sizes) 100000000) (error "expected under 100 MB per node" resident-sizes))

;; 12 processes on one node share a 40 MB cyclic structure, also if it has a box whose
;; content, a single pair, is an element of the structure too.
;; case: nodes=2 severity=2
(define node (first (nodes)))
(define graph (vector-tabulate list 1700000))
(vector-set! graph 0 graph)
(vector-set! graph 1 (box (if (get-environment-variable "CASE_CONTROL") (list 2) (vector-ref graph 2))))
(define caller (self))
(do ((index 0 (+ index 1))) ((= index 12))
  (spawn-link node (lambda () (send caller 'started) (recv) (vector-length graph)))
  (recv))

(define max-megabytes 200)
(define megabytes (quotient (cdr (assq 'resident-bytes (node-stats node))) 1000000))
(when (> megabytes max-megabytes)
  (format #t "expected: at most ~a MB resident~%actual: ~a MB~%" max-megabytes megabytes)
  (exit 1))

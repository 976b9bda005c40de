;; A large live heap, with short-lived trees allocated beside it.
(define-record-type node (make-node left right) node? (left node-left) (right node-right))

(define (build-tree depth)
  (and (> depth 0) (make-node (build-tree (- depth 1)) (build-tree (- depth 1)))))

(define (count-nodes tree)
  (if tree (+ 1 (count-nodes (node-left tree)) (count-nodes (node-right tree))) 0))

(define (run-kernel round-count)
  (let ((retained (make-vector 64 #f)))
    (do ((index 0 (+ index 1))
         (total 0 (+ total (count-nodes (build-tree 15)) (count-nodes (vector-ref retained 0)))))
        ((= index round-count) total)
      (vector-set! retained (modulo index 64) (build-tree 15)))))

;; Inserts into a mutable binary search tree: pointer stores into older objects.
(define-record-type node
  (make-node key left right)
  node?
  (key node-key)
  (left node-left set-node-left!)
  (right node-right set-node-right!))

(define (insert-key! node key)
  (cond ((not node) (make-node key #f #f))
        ((< key (node-key node)) (set-node-left! node (insert-key! (node-left node) key)) node)
        (else (set-node-right! node (insert-key! (node-right node) key)) node)))

(define (get-height node)
  (if node (+ 1 (max (get-height (node-left node)) (get-height (node-right node)))) 0))

(define (build-tree seed)
  (do ((index 0 (+ index 1))
       (key (+ seed 1) (remainder (* key 48271) 2147483647))
       (tree #f (insert-key! tree key)))
      ((= index 100000) tree)))

(define (run-kernel round-count)
  (apply + (map (lambda (seed) (get-height (build-tree seed))) (iota round-count))))

;; Collects this process's heap, then the symbols, code, segments, cells and proxies of this node.
(define (collect-garbage)
  (%collect-heap)
  (%collect-node))

;; Re-entrant continuations: a generator that traverses a tree.
(define (make-leaf-generator tree)
  (define return #f)
  (define (visit-node node)
    (if (pair? node)
        (begin (visit-node (car node)) (visit-node (cdr node)))
        (call/cc (lambda (continuation) (set! resume continuation) (return node)))))
  (define resume (lambda (ignored) (visit-node tree) (return #f)))
  (lambda () (call/cc (lambda (continuation) (set! return continuation) (resume #f)))))

(define (build-tree depth) (if (= depth 0) 1 (cons (build-tree (- depth 1)) (build-tree (- depth 1)))))

(define (sum-leaves tree)
  (let ((get-next-leaf (make-leaf-generator tree)))
    (let loop ((total 0))
      (let ((leaf (get-next-leaf)))
        (if leaf (loop (+ total leaf)) total)))))

(define (run-kernel round-count) (apply + (map sum-leaves (make-list round-count (build-tree 12)))))

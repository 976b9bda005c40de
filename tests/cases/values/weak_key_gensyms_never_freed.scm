;; A gensym is freed once nothing refers to it, also if it was sent to another node while it
;; was a key of a weak table, and its entry has since been deleted.
;; case: nodes=2 severity=2
(define sessions (if (get-environment-variable "CASE_CONTROL") #f (make-weak-table)))
(define (count-symbols) (collect-garbage) (cdr (assq 'symbol-count (node-stats))))
(define (use-keys keys)
  (when sessions (for-each (lambda (key) (weak-table-set! sessions key 1)) keys))
  (await (async (lambda () (length keys))))
  (when sessions (for-each (lambda (key) (weak-table-delete! sessions key)) keys)))
(use-keys (list-tabulate 100000 (lambda (index) (gensym))))

(define max-symbol-count 10000)
(define deadline (+ (current-second) 15))
(do () ((or (<= (count-symbols) max-symbol-count) (> (current-second) deadline))) (sleep 0.5))
(when (> (count-symbols) max-symbol-count)
  (format #t "expected: at most ~a symbols~%actual: ~a~%" max-symbol-count (count-symbols))
  (exit 1))

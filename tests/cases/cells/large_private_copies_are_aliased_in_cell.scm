;; The private copies of different processes stay distinct when their tasks store them in a cell.
;; The control's vector is below 64 KB.
;; case: severity=1 nodes=1
(define row (make-vector (if (get-environment-variable "CASE_CONTROL") 7000 25000) 0))
(define rows (await (async 'n0 (lambda () (box '())))))
(define (add-row!) (set-box! rows (cons row (unbox rows))) #t)
(do ((parent (self)) (index 0 (+ index 1))) ((= index 20))
  (spawn (lambda () (send parent (await (async 'n0 add-row!)))))
  (recv))
(define object-count (length (delete-duplicates (unbox rows) eq?)))
(unless (= object-count 20) (error "expected 20 distinct objects" object-count))

;; Equal objects that two tasks store stay distinct if they changed indexes between the captures.
;; The control's vectors are too small for a capture that is named by its content.
;; case: severity=1 nodes=1
(define element-count (if (get-environment-variable "CASE_CONTROL") 10 600))
(define rows (await (async 'n0 (lambda () (box '())))))
(define (store-both-buffers is-referenced-twice)
  (let* ((buffers (vector (make-vector element-count 0) (make-vector element-count 0)))
         (label (list (and is-referenced-twice buffers))))
    (do ((index 0 (+ index 1))) ((= index 2))
      (await (async 'n0 (lambda ()
                          (set-box! rows (cons (vector-ref buffers 0) (unbox rows)))
                          (length label))))
      (let ((first (vector-ref buffers 0)))
        (vector-set! buffers 0 (vector-ref buffers 1))
        (vector-set! buffers 1 first)))))
(for-each store-both-buffers '(#f #t))
(define object-count (length (delete-duplicates (unbox rows) eq?)))
(unless (= object-count 4) (error "expected 4 distinct objects" object-count))

;; Distinct vectors that one process stores with a remote box-update! stay distinct.
;; The control uses vectors below 64 KB.
;; case: severity=1 nodes=1
(define element-count (if (get-environment-variable "CASE_CONTROL") 600 9000))
(define books (await (async 'n0 (lambda () (box '())))))
(do ((index 0 (+ index 1))) ((= index 12))
  (let ((book (make-vector element-count 0)))
    (box-update! books (lambda (others) (cons book others)))))
(define copies (thaw (unbox books)))
(for-each (lambda (book) (vector-set! book 0 (+ (vector-ref book 0) 1))) copies)
(define result (map (lambda (book) (vector-ref book 0)) copies))
(unless (equal? result (make-list 12 1)) (error "expected twelve ones" result))

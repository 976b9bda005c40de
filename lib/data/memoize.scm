;;; Memoization.

;; Returns a procedure that calls `procedure` once for each list of `equal?` arguments, and then
;; returns the stored result. Each process has a cache of its own, which is never sent, so the
;; procedure also works inside tasks.
(define (memoize procedure)
  (%check-procedure 'memoize procedure)
  (let ((owner (list (make-ref))))
    (lambda arguments
      (let* ((cache (%get-memo-cache owner))
             (stored (hash-table-ref/default cache arguments %missing-key-marker)))
        (if (eq? stored %missing-key-marker)
            (let ((result (apply procedure arguments)))
              (hash-table-set! cache arguments result)
              result)
            stored)))))

;;; Memoization.

;; Returns a procedure that calls `procedure` once for each list of `equal?` arguments, and then
;; returns the stored result. Each process has a cache of its own, which is never sent.
(define (memoize procedure)
  (%check-procedure 'memoize procedure)
  (let ((owner (list (make-ref))))
    (lambda arguments
      (let* ((cache (%get-memo-cache owner))
             (stored (hash-table-ref/default cache arguments %missing-key-marker)))
        (if (eq? stored %missing-key-marker)
            (let ((result (%call-memoized owner procedure arguments)))
              (hash-table-set! cache arguments result)
              result)
            stored)))))

;;; Only the first clause is taken. Stored continuations resume in the last, by instruction index.
(define (%call-memoized owner procedure arguments)
  (match (%begin-memoized-call owner arguments)
    (#f (apply procedure arguments))
    ((result) result)
    (#(fingerprint key)
     (let ((result (apply procedure arguments)))
       (%end-memoized-call owner arguments fingerprint key result)
       result))))

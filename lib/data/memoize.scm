;;; Memoization.

;; Returns a procedure that calls `procedure` once for each list of `equal?` arguments, and then
;; returns the stored result. Each process has a cache of its own, which is never sent.
(define (memoize procedure)
  (%check-procedure 'memoize procedure)
  (let ((owner (list (make-ref)))
        (procedure (%make-memo-entry-procedure procedure)))
    (%make-memoized-procedure
     owner
     ;; Stored procedures and continuations refer to this lambda, so its code must not change.
     (lambda arguments
       (let* ((cache (%get-memo-cache owner))
              (stored (hash-table-ref/default cache arguments %missing-key-marker)))
         (if (eq? stored %missing-key-marker)
             (let ((result (%call-memoized owner procedure arguments)))
               (hash-table-set! cache arguments result)
               result)
             stored))))))

;;; An entry is #(result arguments fingerprint). The arguments are not copied, so the fingerprint
;;; shows whether they have been modified since the call began.
(define (%make-memo-entry-procedure procedure)
  (lambda arguments
    (let* ((fingerprint (%compute-fingerprint arguments))
           (result (apply procedure arguments)))
      (vector result arguments fingerprint))))

(define (%make-memoized-procedure owner ensure-entry)
  (lambda arguments
    (let loop ((cache (%get-memo-cache owner)))
      (match (hash-table-ref/default cache arguments #f)
        (#f (vector-ref (apply ensure-entry arguments) 0))
        (entry
         (cond ((%memo-entry-current? entry arguments) (vector-ref entry 0))
               (else (hash-table-delete! cache arguments)
                     (loop cache))))))))

(define (%memo-entry-current? entry arguments)
  (match-let ((#(_ entry-arguments fingerprint) entry))
    (let ((new-fingerprint (%refresh-fingerprint entry-arguments fingerprint)))
      (when new-fingerprint (vector-set! entry 2 new-fingerprint))
      (and new-fingerprint (equal? entry-arguments arguments)))))

;;; Only the first clause is taken. Stored continuations resume in the last, by instruction index.
(define (%call-memoized owner procedure arguments)
  (match (%begin-memoized-call owner arguments)
    (#f (apply procedure arguments))
    ((result) result)
    (#(fingerprint key)
     (let ((result (apply procedure arguments)))
       (%end-memoized-call owner arguments fingerprint key result)
       result))))

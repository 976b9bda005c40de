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
;;; shows whether they have been modified since the call began. It counts a cell by identity, so an
;;; entry whose arguments reach cells has a fourth element: a list of #(cells contents fingerprint).
(define (%make-memo-entry-procedure procedure)
  (lambda arguments
    (let* ((fingerprint (%compute-fingerprint arguments))
           (cell-states (%read-cell-states (%list-argument-cells arguments fingerprint)))
           (result (apply procedure arguments)))
      (if (null? cell-states)
          (vector result arguments fingerprint)
          (vector result arguments fingerprint cell-states)))))

;;; Returns a state of `cells`, one of the further cells that their contents reach, and so on.
(define (%read-cell-states cells)
  (if (null? cells)
      '()
      (let* ((visited (make-hash-table eq?))
             (visit! (lambda (cell)
                       (and (not (hash-table-ref/default visited cell #f))
                            (begin (hash-table-set! visited cell #t) #t)))))
        (let loop ((cells (filter visit! cells)) (states '()))
          (if (null? cells)
              (reverse states)
              (let* ((contents (map %variable-load cells))
                     (fingerprint (%compute-fingerprint contents)))
                (loop (filter visit! (%list-argument-cells contents fingerprint))
                      (cons (vector cells contents fingerprint) states))))))))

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
  (and (%fingerprinted-values-current? entry arguments)
       (or (= (vector-length entry) 3)
           (every (lambda (state)
                    (%fingerprinted-values-current? state (map %variable-load (vector-ref state 0))))
                  (vector-ref entry 3)))))

;;; Whether the list in `state`, an entry or a state of cells, is unmodified and equals `expected`.
(define (%fingerprinted-values-current? state expected)
  (let ((fingerprint (%refresh-fingerprint (vector-ref state 1) (vector-ref state 2))))
    (when fingerprint (vector-set! state 2 fingerprint))
    (and fingerprint (equal? (vector-ref state 1) expected))))

;;; Only the first clause is taken. Stored continuations resume in the last, by instruction index.
(define (%call-memoized owner procedure arguments)
  (match (%begin-memoized-call owner arguments)
    (#f (apply procedure arguments))
    ((result) result)
    (#(fingerprint key)
     (let ((result (apply procedure arguments)))
       (%end-memoized-call owner arguments fingerprint key result)
       result))))

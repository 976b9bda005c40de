;;; Memoization.

;; Returns a procedure that calls `procedure` once for each list of `equal?` arguments, and then
;; returns the stored result. Each process has a cache for each copy of it, which is never sent.
(define (memoize procedure)
  (%check-procedure 'memoize procedure)
  (let ((owner (cons (make-ref) procedure))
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
;;; shows whether they have been modified since the call began. It does not cover their *sources*:
;;; cells, parameters and top-level data. An entry with sources has a fourth element, a list of
;;; #(sources contents fingerprint), or #f if they cannot be compared. Its fifth is its *recursion*,
;;; #(procedure is-running has-effect), which stands for the outermost call. Once a nested call has
;;; changed its own sources, such as a counter, the entries of a running recursion count as current.
(define (%make-memo-entry-procedure procedure)
  (lambda arguments
    (let* ((fingerprint (%compute-fingerprint arguments))
           (states (%read-cell-states (%list-argument-cells arguments fingerprint))))
      (if (null? states)
          (let ((result (apply procedure arguments))) (vector result arguments fingerprint))
          (%call-in-memo-recursion
           procedure
           (lambda (recursion)
             (let ((result (apply procedure arguments)))
               (unless (or (vector-ref recursion 2) (%source-states-current? states))
                 (vector-set! recursion 2 #t))
               (vector result arguments fingerprint states recursion))))))))

(define (%call-in-memo-recursion procedure receiver)
  (unless (assq '%memo-recursions (%get-process-locals))
    (%set-process-locals! (alist-cons '%memo-recursions '() (%get-process-locals))))
  (let* ((local (assq '%memo-recursions (%get-process-locals)))
         (outer (find (lambda (recursion) (eq? (vector-ref recursion 0) procedure)) (cdr local))))
    (if outer
        (receiver outer)
        (let ((recursion (vector procedure #t #f)))
          (set-cdr! local (cons recursion (cdr local)))
          (dynamic-wind (lambda () #f)
                        (lambda () (receiver recursion))
                        (lambda ()
                          (vector-set! recursion 1 #f)
                          (set-cdr! local (delete recursion (cdr local) eq?))))))))

(define (%read-memo-source source)
  (cond ((%memo-cell? source) (%peek-cell source))
        ((%memo-parameter? source) (source))
        ((eq? source current-input-port) (%find-redirected-input))
        (else source)))

;;; Returns a state of `sources`, one of the further sources that their contents reach, and so on.
;;; Returns #f if `sources` or one of those lists is #f.
(define (%read-cell-states sources)
  (if (pair? sources)
      (let* ((visited (make-hash-table eq?))
             (visit! (lambda (source)
                       (and (not (hash-table-ref/default visited source #f))
                            (begin (hash-table-set! visited source #t) #t)))))
        (let loop ((sources (filter visit! sources)) (states '()))
          (if (null? sources)
              (reverse states)
              (let* ((contents (map %read-memo-source sources))
                     (fingerprint (%compute-fingerprint contents))
                     (further-sources (%list-argument-cells contents fingerprint)))
                (and further-sources
                     (loop (filter visit! further-sources)
                           (cons (vector sources contents fingerprint) states)))))))
      sources))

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
           (let ((recursion (vector-ref entry 4)))
             (and (vector-ref recursion 1) (vector-ref recursion 2)))
           (%source-states-current? (vector-ref entry 3)))))

(define (%fingerprinted-values-current? entry arguments)
  (and (%refresh-memo-state! entry) (equal? (vector-ref entry 1) arguments)))

(define (%source-states-current? states)
  (define (is-unchanged? source content) (%same-content? content (%read-memo-source source)))
  (and states
       (every (lambda (state)
                (and (every is-unchanged? (vector-ref state 0) (vector-ref state 1))
                     (%refresh-memo-state! state)))
              states)))

;;; Returns whether the list in `state`, an entry or a state of sources, is unmodified.
(define (%refresh-memo-state! state)
  (let ((fingerprint (%refresh-fingerprint (vector-ref state 1) (vector-ref state 2))))
    (when fingerprint (vector-set! state 2 fingerprint))
    fingerprint))

;;; Only the first clause is taken. Stored continuations resume in the last, by instruction index.
(define (%call-memoized owner procedure arguments)
  (match (%begin-memoized-call owner arguments)
    (#f (apply procedure arguments))
    ((result) result)
    (#(fingerprint key)
     (let ((result (apply procedure arguments)))
       (%end-memoized-call owner arguments fingerprint key result)
       result))))

;; Putting an `equal?` value again succeeds, also if the values are cyclic and share their
;; parts differently, or have cyclic hash-table keys that were inserted in different orders.
;; case: severity=3
(define control? (get-environment-variable "CASE_CONTROL"))

(define (make-ring period repetition-count)
  (apply circular-list
         (append-map (lambda (_) (cons 1 (make-list (- period 1) 0))) (iota repetition-count))))

(define (make-table keys)
  (let ((table (make-hash-table)))
    (for-each (lambda (key) (hash-table-set! table (circular-list key) key)) keys)
    table))

(define (put-twice name first-value second-value)
  (dataset-put! name first-value)
  (guard (raised ((dataset-error? raised) (if (equal? first-value second-value) 'refused 'ok)))
    (dataset-put! name second-value)
    'ok))

(define results
  (list (put-twice 'ring (make-ring 5000 1) (make-ring 5000 (if control? 1 2)))
        (put-twice 'table (make-table '(1 2)) (make-table (if control? '(1 2) '(2 1))))))
(unless (equal? results '(ok ok))
  (display "expected: (ok ok) for the second puts of (ring table)\nactual: ")
  (write results)
  (newline)
  (exit 1))

;; Nested tables with a custom equivalence are added exactly, and keep the keys of standard
;; tables intact.
;; case: nodes=2 severity=1
(define (make-custom-table key value)
  (alist->hash-table (list (cons key value)) string-ci=? string-ci-hash))
(define (convert-to-alist value)
  (if (hash-table? value)
      (map (lambda (entry) (cons (car entry) (convert-to-alist (cdr entry))))
           (hash-table->alist value))
      value))
(define (make-term desk symbol amount)
  (make-custom-table desk
                     (if (= amount 1)
                         (alist->hash-table (list (cons symbol amount) (cons "globex" 2)))
                         (make-custom-table symbol amount))))

(define actual
  (convert-to-alist
   (parallel-sum make-term '("fx" "FX" "Fx") '("acme" "Acme" "ACME") '(1e16 1.0 -1e16))))
(define expected '(("fx" ("acme" . 1.0) ("globex" . 2))))
(unless (equal? actual expected)
  (format #t "expected: ~s~%actual: ~s~%" expected actual)
  (exit 1))

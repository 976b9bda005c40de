;; In a `match` pattern, a repeated name requires `equal?` values, also inside `not` and `or`.
;; The control uses a `where` test and separate clauses instead.
;; case: severity=1
(define actual
  (if (get-environment-variable "CASE_CONTROL")
      (list (match '(usd eur) ((left right) (where (not (equal? left right))) 'different) (_ 'same))
            (match '(usd (eur usd)) ((name (name _)) 'found) ((name (_ name)) 'found) (_ 'missing)))
      (list (match '(usd eur) ((name (not name)) 'different) (_ 'same))
            (match '(usd (eur usd)) ((name (or (name _) (_ name))) 'found) (_ 'missing)))))
(define expected '(different found))
(format #t "expected: ~s~%actual: ~s~%" expected actual)
(exit (equal? expected actual))

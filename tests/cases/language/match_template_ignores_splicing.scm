;; A template pattern matches, or is a syntax error. With `,@` it never matches, so the next
;; clause runs silently. The control uses a dotted tail.
;; case: severity=3
(define template
  (if (get-environment-variable "CASE_CONTROL") '`(order . ,sizes) '`(order ,@sizes)))
(define actual
  (guard (raised ((error-object? raised) 'error))
    (eval (list 'match ''(order 1 2) (list template 'sizes) '(_ 'unmatched)))))
(format #t "expected: (1 2) or error~%actual: ~s~%" actual)
(exit (or (equal? actual '(1 2)) (eq? actual 'error)))

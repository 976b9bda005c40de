;; A nested quasiquote raises the nesting level (R7RS 4.2.8), also in the tail of a pair, so
;; its unquote is not evaluated.
;; case: severity=1
(define actual
  (if (get-environment-variable "CASE_CONTROL")
      (cadr (quasiquote (1 (quasiquote ((unquote (+ 1 1)))))))
      (cdr (quasiquote (1 . (quasiquote ((unquote (+ 1 1)))))))))
(define expected '(quasiquote ((unquote (+ 1 1)))))
(unless (equal? actual expected)
  (format #t "expected: ~s~%actual: ~s~%" expected actual)
  (exit 1))

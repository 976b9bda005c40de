;; `write-csv` quotes text that looks like a number, so that `read-csv` returns it as text. If
;; one column has only text such as NA, and the name of the other needs quotes, identifiers become
;; numbers. The control's name needs no quotes.
;; case: severity=1
(define name (if (get-environment-variable "CASE_CONTROL") 'code '|code, Tokyo|))
(define expected `((ticker . #("NA" "INF")) (,name . #("7203" "6758"))))
(define text (call-with-output-string (lambda (port) (write-csv (make-table expected) port))))
(define actual (table->alist (read-csv (open-input-string text))))
(format #t "expected: ~s~%actual: ~s~%" expected actual)
(exit (equal? actual expected))

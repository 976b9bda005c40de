;; FILE3: a second header raises, also if it starts with a byte order mark, as in two concatenated
;; exports. The control has no marks.
;; case: severity=3
(define mark (if (get-environment-variable "CASE_CONTROL") "" "\xFEFF;"))
(define text (string-append mark "ticker,desk\nIBM,fx\n" mark "ticker,desk\nAAPL,rates\n"))
(define actual (guard (raised (#t 'error)) (table->rows (read-csv (open-input-string text)))))
(format #t "expected: two rows or an error~%actual: ~s~%" actual)
(exit (or (eq? actual 'error) (= (length actual) 2)))

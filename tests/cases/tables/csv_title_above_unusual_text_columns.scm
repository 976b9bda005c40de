;; A title that fills every column, directly above a table of only text, has the bytes of a header.
;; `read-csv` takes it for the header and loses no row, and `skip-rows` selects the other reading.
;; With a blank row below the title, or with a column of numbers, the title is never the header.
;; case: severity=1
(define (read-rows text . options)
  (guard (raised ((and (error-object? raised) (string-contains (error-object-message raised) "skip-rows"))
                  'error))
    (let ((table (read-csv (open-input-string text) '() options)))
      (cons (table-column-names table) (table->rows table)))))
(define table-text "rule,verdict\nLimit,Pass\nRisk,Fail\n")
(define expected
  '(((Desk FX) ("rule" "verdict") ("Limit" "Pass") ("Risk" "Fail"))
    ((rule verdict) ("Limit" "Pass") ("Risk" "Fail"))
    error
    error))
(define actual
  (list (read-rows (string-append "Desk,FX\n" table-text))
        (read-rows (string-append "Desk,FX\n" table-text) '(skip-rows . 1))
        (read-rows (string-append "Desk,FX\n\n" table-text))
        (read-rows "Desk,FX\nrule,verdict\nLimit,1\n")))
(format #t "expected: ~s~%actual: ~s~%" expected actual)
(exit (equal? actual expected))

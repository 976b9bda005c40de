;; A padded title of two cells is above three columns, of which the first has numbers and the last
;; is mostly empty. `read-csv` takes the names from the header, or raises.
;; The control fills that column.
;; case: severity=1
(define comment (if (get-environment-variable "CASE_CONTROL") "ok" ""))
(define text
  (format #f "~a130,AAPL,~a\n600,MSFT,late\n420,BP,~a\n321,IBM,~a\n"
          "Currency,USD,\nNotional,Symbol,Comment\n" comment comment comment))
(define actual
  (guard (raised ((error-object? raised) 'error))
    (table-column-names (read-csv (open-input-string text)))))
(format #t "expected: (Notional Symbol Comment), or an error~%actual: ~s~%" actual)
(exit (and (member actual '(error (Notional Symbol Comment))) #t))

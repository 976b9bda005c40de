;; A row of units that ends before a column of dates is a part of the header.
;; case: severity=3
(define table
  (read-csv (open-input-string "PnL,Date\n(USD),\n44729,2027-01-06\n447,2027-01-07\n4,2027-01-08\n")))
(define actual (list (table-column-names table) (table-row-count table)))
(format #t "expected: ((PnL Date) 3)~%actual: ~s~%" actual)
(exit (equal? actual '((PnL Date) 3)))

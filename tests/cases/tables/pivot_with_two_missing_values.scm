;; `table-pivot` gives a column for each value of its column key, also if the key has both ""
;; and #f, as after a left join with a CSV file that has an empty cell. They may share one column.
;; case: severity=3
(define is-control (get-environment-variable "CASE_CONTROL"))
(define trades (make-table '((desk "fx" "fx" "fx") (ticker "A" "B" "C") (pnl 1 2 4))))
(define sectors
  (read-csv (open-input-string
              (string-append "ticker,sector\nA,energy\nB," (if is-control "banks\n" "\n")))))
(define actual
  (guard (raised ((error-object? raised) (error-object-message raised)))
    (let ((pivot (table-pivot (table-join trades sectors 'ticker 'left)
                              'desk 'sector 'pnl column-sum)))
      (apply + (cdar (table->rows pivot))))))
(unless (eqv? actual 7)
  (format #t "expected: one row with a sum of 7~%actual: ~s~%" actual)
  (exit 1))

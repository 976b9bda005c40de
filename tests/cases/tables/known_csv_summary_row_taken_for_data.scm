;; `read-csv` omits, or raises for, a "Sharpe" footer under a column of dates and a
;; units row of dashes. It never returns them as rows of data.
;; case: severity=1
(define is-control (get-environment-variable "CASE_CONTROL"))
(define header "date,fund,benchmark\n")
(define data-rows "2027-01-04,0.01,0.02\n2027-01-05,0.02,0.01\n2027-01-06,-0.01,0.03\n")
(define expected '(("2027-01-04" 0.01 0.02) ("2027-01-05" 0.02 0.01) ("2027-01-06" -0.01 0.03)))

(define (check-file units-row footer-row)
  (let* ((text (if is-control
                   (string-append header data-rows)
                   (string-append header units-row data-rows footer-row)))
         (actual (guard (raised ((and (error-object? raised) (not is-control)) expected))
                   (table->rows (read-csv (open-input-string text))))))
    (or (equal? actual expected)
        (begin (format #t "expected: the 3 dated rows, or an error~%actual: ~s~%" actual) #f))))

(exit (every values (list (check-file "" "Sharpe,1.4,1.9\n")
                          (check-file "----,----,----\n" "")
                          (check-file "-,-,-\n" "")
                          (check-file "yyyy-mm-dd,-,-\n" ""))))

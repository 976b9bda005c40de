;; A title of two keys without colons fills the four columns of a table of dates and numbers.
;; `read-csv` takes the names from the header, or raises.
;; The control has a blank row below the title.
;; case: severity=1
(define text
  (string-append "From,2027-01-04,To,2027-01-06\n"
                 (if (get-environment-variable "CASE_CONTROL") "\n" "")
                 "Day,Open,High,Close\n"
                 "2027-01-04,1.5,2.5,2.25\n2027-01-05,2.25,3.5,3.0\n2027-01-06,3.0,4.5,4.1\n"))
(define actual
  (guard (raised ((error-object? raised) 'error))
    (table-column-names (read-csv (open-input-string text)))))
(format #t "expected: (Day Open High Close), or an error~%actual: ~s~%" actual)
(exit (and (member actual '(error (Day Open High Close))) #t))

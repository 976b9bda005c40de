;; FILE3: a second table raises, also if two files of only text are concatenated. The control has a
;; blank line between the files.
;; case: severity=3 timeout=20
(define (format-file date)
  (apply string-append
         "isin,rating,date\n"
         (list-tabulate 300 (lambda (index) (format "US~a,AA,~a\n" (+ 1000000000 index) date)))))
(define text (string-append (format-file "2027-01-07")
                            (if (get-environment-variable "CASE_CONTROL") "\n" "")
                            (format-file "2027-01-08")))
(define row-count
  (guard (error ((error-object? error) 600)) (table-row-count (read-csv (open-input-string text)))))
(unless (= row-count 600)
  (format #t "expected: 600 rows, or an error~%actual: ~a rows~%" row-count)
  (exit 1))

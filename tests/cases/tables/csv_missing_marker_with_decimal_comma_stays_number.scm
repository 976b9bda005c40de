;; FILE2: -99,99 is #f if a title calls it missing, and -99 stays a number. The control has decimal
;; points.
;; case: severity=1 timeout=20
(define text
  (string-map (lambda (character)
                (if (and (char=? character #\,) (get-environment-variable "CASE_CONTROL"))
                    #\.
                    character))
              "Missing data are indicated by -99,99\nfund;return\nA;-99,99\nB;2,5\nC;-99\n"))
(define expected #(#f 2.5 -99.0))
(define actual
  (guard (error ((error-object? error) expected))
    (table-column (read-csv (open-input-string text)) 'return)))
(unless (equal? expected actual)
  (format #t "expected: ~s, or an error~%actual: ~s~%" expected actual)
  (exit 1))

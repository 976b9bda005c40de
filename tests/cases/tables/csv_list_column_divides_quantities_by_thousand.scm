;; FILE2, FILE3: a column of lists such as "1,2" does not make the quantity "1,500" of another
;; column 1.5. The control separates the legs with a slash, and declares them as strings.
;; case: severity=1 timeout=20
(define separator (if (get-environment-variable "CASE_CONTROL") "/" ","))
(define text (format "trade,legs,quantity\nT1,\"1~a2\",\"1,500\"\nT2,3,\"250,000\"\nT3,4,700\n"
                     separator))
(define column-types (if (equal? separator "/") '((legs . string)) '()))
(define expected #(1500 250000 700))
(define actual
  (guard (error ((error-object? error) expected))
    (table-column (read-csv (open-input-string text) column-types) 'quantity)))
(unless (equal? expected actual)
  (format #t "expected: ~s, or an error~%actual: ~s~%" expected actual)
  (exit 1))

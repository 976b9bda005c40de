;; `write-json` writes what `read-json` reads, or raises. The rows of a table whose
;; first column has a repeated symbol become an object with a duplicate key, which `read-json`
;; refuses and of which other parsers keep one row. The control has distinct symbols.
;; case: severity=3
(define rows
  (list (list 'IBM 10) (list (if (get-environment-variable "CASE_CONTROL") 'XOM 'IBM) 20)))
(define text
  (guard (raised ((error-object? raised) #f))
    (call-with-output-string (lambda (port) (write-json rows port)))))
(format #t "expected: an error or readable JSON~%actual: ~s~%" text)
(when text (read-json (open-input-string text)))

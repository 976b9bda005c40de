;; FILE1: a file in windows-1258 without a final line end keeps its last letter. The control ends
;; the file with a line feed.
;; case: severity=1 timeout=20
(define line-end (if (get-environment-variable "CASE_CONTROL") "\n" ""))
(define content (string->utf8 (string-append "quantity,ticker\n5,FPT\n7,VNM" line-end)))
(define expected '((5 "FPT") (7 "VNM")))
(define actual
  (table->rows (read-csv (open-input-bytevector content) '() '((encoding . "windows-1258")))))
(unless (equal? expected actual)
  (format #t "expected: ~s~%actual: ~s~%" expected actual)
  (exit 1))

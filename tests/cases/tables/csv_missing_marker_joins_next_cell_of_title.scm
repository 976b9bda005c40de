;; FILE2: -999 is missing if a title calls it so, also if a number follows it in the title's next
;; cell. The control has text in that cell.
;; case: severity=1
(define next-cell (if (get-environment-variable "CASE_CONTROL") "final" "2027"))
(define text (string-append "Missing value,-999," next-cell "\n\n"
                            "desk,bid,ask,size\nfx,-999,1,2\nrates,3,4,5\n"))
(define actual (table-column (read-csv (open-input-string text)) 'bid))
(format #t "expected: #(#f 3)~%actual: ~s~%" actual)
(exit (equal? actual #(#f 3)))

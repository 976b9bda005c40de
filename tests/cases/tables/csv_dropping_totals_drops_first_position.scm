;; docs/tables.md, (total-rows . drop): "A row that the grand total includes is data." A book's only
;; position is a "Total Return Swap". In a second file, a first position "Total SA" is a term of the
;; subtotal below it. Both stay, or the read raises. The control renames them.
;; case: severity=1
(define prefix (if (get-environment-variable "CASE_CONTROL") "Net" "Total"))
(define (count-rows template)
  (guard (raised (#t 'error))
    (table-row-count
     (read-csv (open-input-string (format template prefix)) '() '((total-rows . drop))))))
(define single-count (count-rows "name,pnl,quantity\n~a Return Swap,2308,400\nTotal,2308,400\n"))
(define section-count
  (count-rows (string-append "name,pnl,quantity\n~a SA,300,400\nOption,200,500\nFuture,100,400\n"
                             "Subtotal,600,1300\nBond,300,-951\nSwap,3172,100\n"
                             "Subtotal,3472,-851\n")))
(format #t "expected: 1 and 5 rows, or errors~%actual: ~s and ~s~%" single-count section-count)
(exit (and (memv single-count '(1 error)) (memv section-count '(5 error)) #t))

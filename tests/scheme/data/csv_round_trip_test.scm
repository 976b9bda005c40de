;; `read-csv` returns every table of numbers and strings that `write-csv` wrote.

(load "tests/scheme/check.scm")

(define rng (make-rng 7))
(define (draw-element items) (list-ref items (rng-integer! rng (length items))))

(define names
  (map string->symbol
       '("key" "name" "Date" "price" "Market value" "P&L, USD" "Account:" "# of trades" "2026" "2027" "7"
         "2027-01-08" "NA" "=x" "''x" "Total" "sep=^" "a;b" "Source: vendor" "USD")))
(define vocabularies
  '(("IBM" "BP" "Apple Inc" "Bank of New York Mellon" "Total" "Average" "USD" "Energy" "name" "Note: late")
    ("2027-01-08" "2027-01-09" "8 Jan 2027" "pending" "yyyy-mm-dd" "Grand Total")
    ("7203" "0700" "101,102" "1.5" "34959E109" "NA" "IBM" "-" "'1,5")
    ("101,102" "103,104")
    ("(USD)" "%" "a;b" "x|y" "# note" "Desk:" "=1+1" " " "\xA0;" "\"" "a\nb" "2027-01-08 EUR 0.5" "key")
    (1 2 3 7 2026 2027 20270108)
    (0.5 1.234 100.25 101.484 1e21 -0.0 +inf.0 +nan.0)))

;; A column has a value, since the file does not show the type of an empty one.
(define (draw-column row-count)
  (let* ((vocabulary (draw-element vocabularies))
         (missing-value (and (string? (car vocabulary)) ""))
         (filled-index (rng-integer! rng row-count)))
    (list-tabulate row-count
                   (lambda (index)
                     (if (or (= index filled-index) (positive? (rng-integer! rng 5)))
                         (draw-element vocabulary)
                         missing-value)))))

(define (format-table table) (call-with-output-string (lambda (port) (write-csv table port))))

(do ((index 0 (+ index 1))) ((= index 20000))
  (let* ((row-count (+ 1 (rng-integer! rng 7)))
         (table (make-table (map (lambda (name) (cons name (draw-column row-count)))
                                 (delete-duplicates (list-tabulate (+ 1 (rng-integer! rng 4))
                                                                   (lambda (index) (draw-element names)))))))
         (text (format-table table)))
    (check-equal (cons text (guard (raised ((error-object? raised) (error-object-message raised)))
                              (table->alist (read-csv (open-input-string text)))))
                 (cons text (table->alist table)))))

;; The cause of a mark can be below the reader's samples.
(for-each (match-lambda
            ((cell last-cell)
             (let ((table (make-table `((key ,@(make-list 60000 cell) ,last-cell) (size ,@(make-list 60000 1) 60000)))))
               (check-true (equal? (read-csv (open-input-string (format-table table))) table)))))
          '(("IBM" "Total") ("" "7203") ("7203" "x") ("NA" "101,102")))

;; Only a table that needs the mark gets it, and other programs see it only if quotes cannot make it.
(for-each (match-lambda ((columns text) (check-equal (format-table (make-table columns)) text)))
          '((((desk "fx" "rates") (pnl 1 2)) "desk,pnl\nfx,1\nrates,2\n")
            (((desk "fx" "Total") (pnl 1 1)) "\"desk\",pnl\nfx,1\nTotal,1\n")
            (((|desk name| "fx" "Total") (pnl 1 1)) "desk name,\"pnl\"\nfx,1\nTotal,1\n")
            (((|1| 1 0) (|2| 0 2)) "\"1\",\"2\"\n1,0\n0,2\n")
            (((code "123")) "code\n\"123\"\n")
            (((code "101,102")) "\"''code\"\n\"101,102\"\n")))
(check-equal (table->rows (read-csv (open-input-string "\"desk\",pnl\nfx,1\nGrand Total,1\n")
                                    '()
                                    '((total-rows . drop))))
             '(("fx" 1)))

;; Files that version 0.3.0 wrote.
(check-equal (table->rows (read-csv (open-input-string "ids\n\"'101,102\"\n"))) '(("101,102")))
(check-equal (table->rows (read-csv (open-input-string "\"ids\",size\n\"101,102\",1\n"))) '(("101,102" 1)))

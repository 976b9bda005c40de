(load "tests/scheme/check.scm")

(define (parse-csv text . arguments)
  (let ((table (apply read-csv (open-input-string text) arguments)))
    (cons (table-column-names table) (table->rows table))))

;; Each dialect reads like the clean file.
(for-each
 (lambda (text)
   (check-equal (parse-csv text) '((id count price) ("0700" 1200 7.5) ("A" -3 1234.0))))
 '("id,count,price\n0700,1200,7.50\nA,-3,1234\n"
   "\xFEFF;id,count,price\r\n0700,1200,7.50\r\nA,-3,1234"
   "id,count,price\r0700,1200,7.50\rA,-3,1234\r"
   "id;count;price\n0700;1.200;7,50\nA;-3;1.234,00\n"
   "id;count;price\n0700;1\xA0;200;7,50 €\nA;\x2212;3;1 234 €\n"
   "id\tcount\tprice\n0700\t1200\t7.5\nA\t3-\t1.234E+03\n"
   "sep=|\nid|count|price\n0700|1200|7.5\nA|-3|1234\n"
   "id, count, price,\n0700, \"1,200\", $7.50,\n\n,,,\nA, (3), \"$1,234.00\",\n  \n"
   "\"id\",\"count\",\"price\"\n\"0700\",\"1200\",\"7.50\"\n\"A\",\"-3\",\"1234\"\n"
   "Report,,\n,,\nid,count,price\n0700,1200,7.50\nA,-3,1234\n"
   "Prices, January\nAs of:,2027\nid,count,price\n0700,1200,7.50\nA,-3,1234\n"
   "Prices, January, all desks\n\nid;count;price\n0700;1200;7,5\nA;-3;1234\n"
   "Prices, January, all desks, final\n\nid,count,price\n0700,1200,7.50\nA,-3,1234\n"
   "# a, b, c, d\nid,count,price\n,,(USD)\n0700,1200,7.50\nA,-3,1234\n"))

;; Inference
(check-equal (parse-csv "a,b,c\n1,,NA\n#N/A,x,B\n") '((a b c) (1 "" "NA") (#f "x" "B")))
(check-equal (parse-csv "rate,id\n1.1%,123456789012345678901\n")
             '((rate id) (0.011 123456789012345678901)))
(check-equal (parse-csv "a,b\n10.100.200.250,$1\n,€1\n") '((a b) ("10.100.200.250" "$1") ("" "€1")))
(check-equal (parse-csv "Prices\n\nprice\n7,5\n8,25\n") '((price) (7.5) (8.25)))
(check-equal (parse-csv "name,city\nAnn,Oslo\n\nBo,Rome\n")
             '((name city) ("Ann" "Oslo") ("Bo" "Rome")))
(check-equal (parse-csv ",2026,2027\nx,1,2\n") '((column-1 |2026| |2027|) ("x" 1 2)))
(check-equal (parse-csv "a,b\n\"x,\"\"y\"\"\nz\",5\" nail\n") '((a b) ("x,\"y\"\nz" "5\" nail")))
(check-equal (parse-csv "a,b\n") '((a b)))

;; Column types and options
(check-equal (parse-csv "a,b,c\n007,1.10,x\n" '((a . number) (b exact) (c . skip)))
             '((a b) (7 11/10)))
(check-equal (parse-csv "a,b,c,d\n1,2,x,Yes\n" '(string float symbol boolean))
             '((a b c d) ("1" 2.0 x #t)))
(check-equal (parse-csv "a;b\n1.234;x\n" '() '((decimal . #\,))) '((a b) (1234 "x")))
(check-equal (parse-csv "x\n1,2\n" '() '((skip-rows . 1) (header . #f)))
             '((column-1 column-2) (1 2)))
(check-equal (parse-csv "a,b\nx,1\ny,2\nTotal,3\n,\n" '() '((footer-rows . 1)))
             '((a b) ("x" 1) ("y" 2)))

;; Errors name the row, the column and the cause.
(check-error-message (parse-csv "a;b\nx;1.234\n") "row 2, column 2 (b): \"1.234\" is ambiguous")
(check-error-message (parse-csv "a;b\nx;1.5\ny;2,5\n")
                     "row 3, column 2 (b): \"2,5\" has a decimal comma")
(check-error-message (parse-csv "a,b\nx,1,5\ny,2,5\n") "row 2, column 3: expected 2 fields")
(check-error-message (parse-csv "a,b\nx,y,z\n") "row 2, column 3: expected 2 fields")
(check-error-message (parse-csv "a,b\n1,2\n\n3\n") "row 4, column 2 (b): expected 2 fields")
(check-error-message (parse-csv "a,b\n1\n3\n") "row 2, column 2 (b): expected 2 fields")
(check-error-message (parse-csv "a,b\n1,\"x\n2,y\n")
                     "row 2, column 2: the opening quote is never closed")
(check-error-message (parse-csv "a,b\nx,1\ny,2\nTotal,3\n")
                     "row 4, column 2 (b): the \"Total\" row")
(check-error-message (parse-csv "a\n1\nabout 2\n" '(number))
                     "row 3, column 1 (a): \"about 2\" is not a number")
(check-error-message (parse-csv "a\n1.5\n" '(integer)) "is not an integer")
(check-error-message (parse-csv "a,a\n1,2\n") "row 1, column 2 (a): duplicate column name")
(check-error-message (parse-csv "1,2\n3,4\n") "expected column names")
(check-error-message (parse-csv "a\n1\n" '((b . string))) "no column is named b")
(check-equal (parse-csv "a,\nx,\ny") '((a) ("x") ("y")))
(check-error-message (parse-csv "") "the input is empty")

;; What is written reads back the same.
(define (check-round-trip alist)
  (let ((port (open-output-string)) (table (make-table alist)))
    (write-csv table port)
    (check-equal (read-csv (open-input-string (get-output-string port))) table)))

(check-round-trip '((text "=1+1" "'@x" " a;\"b\"\n" "" "-5")
                    (code "123" "4.50" "1e3" "7" "NA")
                    (price 0.1 #f 1e300 -inf.0 0.30000000000000004)))
(check-round-trip '((a 1 #f 3)))
(check-round-trip '((name "a,b" "c,d") (code "1" "2")))
(check-round-trip '((code "123" "456")))
(check-round-trip '((a 1 #f 3) (b "x" "" "a,b")))
(check-round-trip `((index ,@(iota 30000))
                    (name ,@(map (lambda (index) (format "n~a" index)) (iota 30000)))))

;; In a long file, the last row can still change a column's type.
(define (parse-long-csv header row last-row)
  (let* ((body (string-concatenate (make-list 80000 row)))
         (rows (cdr (parse-csv (string-append header body last-row)))))
    (check-equal (length rows) 80001)
    (list (first rows) (last rows))))

(check-equal (parse-long-csv "a,b\n" "10,x\n" "2,y") '((10 "x") (2 "y")))
(check-equal (parse-long-csv "a,b\n" "10,x\n\n" "2,\"y\n\"\n") '((10 "x") (2 "y\n")))
(check-equal (parse-long-csv "a,b\r" "10,x\r" "2,y\r") '((10 "x") (2 "y")))
(check-equal (parse-long-csv "a,b\n" "10,x\n" "2.0,y\n") '((10.0 "x") (2.0 "y")))
(check-equal (parse-long-csv "a,b\n" "10,x\n" "07,y\n") '(("10" "x") ("07" "y")))
(check-equal (parse-long-csv "a,b\n" "NA,x\n" "2,y\n") '((#f "x") (2 "y")))
(check-equal (parse-long-csv "a,\n" "100,\n" "2,y\n") '((100 "") (2 "y")))
(check-equal (parse-long-csv "a;b\n" "1.200;1\n" "2;0,5\n") '((1200 1.0) (2 0.5)))
(check-error-message (parse-long-csv "a,b\n" "10,x\n" "2\n") "row 80002, column 2")
(check-error-message (parse-long-csv "a,b\n" "x,10\n" "Total,800000\n\n") "row 80002, column 2")

;; Text in a column that is mostly numbers is an error, unless the numbers may be identifiers.
(check-error-message (parse-csv "a,b\n1,1.5\n2,2\n3,halted\n4,3\n5,4\n") "row 4, column 2 (b)")
(check-error-message (parse-long-csv "a,b\n" "x,1.5\n" "y,halted\n") "row 80002, column 2 (b)")
(check-equal (last (parse-csv "a,b\n1,1.5\n2,2\n3,halted\n4,3\n5,4\n" '((b . string)))) '(5 "4"))
(check-error-message (parse-csv "a,b\nx,10\ny,ten\nz,30\n") "row 3, column 2 (b): \"ten\" is not a")
(check-error-message (parse-csv "a\n10\n20\nTBD\n30\n40\n") "row 4, column 1 (a): \"TBD\"")
(check-error-message (parse-long-csv "a,b\n" "x,15\n" "y,halted\n") "row 80002, column 2 (b)")
(check-error-message (parse-csv (string-concatenate (cons "a\n" (make-list 100 "1\n2\n3\nhalted\n"))))
                     "row 5, column 1 (a)")
(check-equal (parse-csv "a\n7203\nIBM\n9984\n") '((a) ("7203") ("IBM") ("9984")))
(check-equal (last (parse-csv "a\n0700\n7203\n6758\nIBM\n9984\n8306\n")) '("8306"))
(check-round-trip '((code "1" "2" "3" "4" "5" "none yet") (other "1" "2" "3" "4" "5" "a,b")))

;; No data row is dropped.
(check-equal (parse-csv "a,b\n1,2\n,\n\n3,4\n,\n") '((a b) (1 2) (#f #f) (3 4) (#f #f)))
(check-equal (parse-csv ",\n1,2\n" '() '((header . #f))) '((column-1 column-2) (#f #f) (1 2)))
(check-equal (parse-csv "Date,b\n20270108,2\n,\n") '((Date b) (20270108 2)))
(check-equal (parse-long-csv "a,b\n" "10,1\n" ",\n") '((10 1) (#f #f)))
(check-equal (parse-csv "desk,pnl\n(other),\nfx,12\n") '((desk pnl) ("(other)" #f) ("fx" 12)))
(check-equal (parse-csv "currency,rate\nUSD,\nEUR,2\n") '((currency rate) ("USD" #f) ("EUR" 2)))
(check-error-message (parse-csv "a,b,c\nx,halted,halted\ny,1,2\nz,3,4\n") "(header-rows . 2)")

(check-equal (parse-csv "a,b,c\n\nx,,z\nq,1,r\n") '((a b c) ("x" #f "z") ("q" 1 "r")))

;; Vendors' marks
(for-each (lambda (mark)
            (check-equal (parse-csv (format "a,b\nx,1.5\ny,~a\nz,~a\n" mark mark))
                         '((a b) ("x" 1.5) ("y" #f) ("z" #f))))
          '("--" "#N/A Invalid Security" "<NA>" "(blank)" "\\N" ".." " $ -   " "n.d."))
(for-each (lambda (cell) (check-equal (parse-csv (format "a;b\nx;~a\n" cell)) '((a b) ("x" -1234.5))))
          '("-HK$1,234.50" "(US$ 1,234.50)" "CHF -1'234.50" "-1.234,50 EUR" "-1 234,5 kr" "R$ -1234,5"))
(check-equal (parse-csv "a,b\nEUR3,HK$1\nEUR6,US$1\n") '((a b) ("EUR3" "HK$1") ("EUR6" "US$1")))

;; Several header rows
(for-each
 (match-lambda
   ((header . names)
    (check-equal (parse-csv (string-append header "2026-03-02,1,2,3,4\n2026-03-03,5,6,7,8\n"))
                 `(,names ("2026-03-02" 1 2 3 4) ("2026-03-03" 5 6 7 8)))))
 '(("Price,Open,High,Low,Close\nTicker,A,A,A,A\nDate,,,,\n" Date Open High Low Close)
   ("Report\n\nPrice,Open,High,Low,Close\nTicker,A,A,A,A\nDate,,,,\n" Date Open High Low Close)
   (",Bid,Bid,Ask,Ask\n,A,B,A,B\nDate,,,,\n" Date Bid-A Bid-B Ask-A Ask-B)
   (",A,,B,\nDate,Bid,Ask,Bid,Ask\n" Date A-Bid A-Ask B-Bid B-Ask)
   ("Date,A,,B,\n,Bid,Ask,Bid,Ask\n" Date A-Bid A-Ask B-Bid B-Ask)
   ("Date,a,b,c,d\n,dollars,shares,lots,days\n" Date a b c d)))
(check-equal (parse-csv "a,b\nx,y\n1,2\n" '() '((header-rows . 2))) '((a b) (1 2)))
(check-error-message (parse-csv ",x,x\n,A,B\ndesk,,\nfx,1,2\n") "(header-rows . 3)")

;; Totals raise, and the suggested options work.
(for-each
 (lambda (rows)
   (let ((text (string-append "name,value\n" rows)))
     (check-error-message (parse-csv text) "(total-rows . drop)")
     (check-equal (parse-csv text '() '((total-rows . drop)))
                  '((name value) ("A" 100.5) ("B" 200.25) ("C" 10.0) ("D" 5.0)))
     (check-equal (length (parse-csv text '() '((total-rows . keep))))
                  (count (lambda (character) (char=? character #\newline)) (string->list text)))))
 '("A,100.5\nB,200.25\nC,10\nD,5\nAccount Total,315.75\n"
   "A,100.5\nB,200.25\nC,10\nD,5\n,315.75\n"
   "A,100.5\nB,200.25\n,300.75\nC,10\nD,5\n,15\n"
   "A,100.5\nB,200.25\nC,10\nD,5\nPortfolio,315.75\n"
   "TOTAL (USD),315.75\nA,100.5\nB,200.25\nC,10\nD,5\n"
   "Total x,300.75\nA,100.5\nB,200.25\nTotal y,15\nC,10\nD,5\n"
   "A,100.5\nB,200.25\nSub-total x,300.75\nC,10\nD,5\nSubtotal y,15\nGrand total,316\n"))
(check-equal (length (parse-csv "a,b\nTotal Return 1,1\nTotal Return 2,2\nTotal Return 3,3\nx,9\n")) 5)

;; A row with the label of a summary that matches no sum raises, and both suggested options work.
(for-each
 (lambda (label)
   (let ((text (string-append "name,value\nBP,1\nShell,4\n" label ",7\n")))
     (check-error-message (parse-csv text)
                          (format #f "row 4, column 2 (value): the ~s row may be data" label))
     (check-error-message (parse-csv text) "(total-rows . drop) or (total-rows . keep)")
     (check-equal (parse-csv text '() '((total-rows . drop))) '((name value) ("BP" 1) ("Shell" 4)))
     (check-equal (last (parse-csv text '() '((total-rows . keep)))) (list label 7))))
 '("Total" "Average" "MEAN" "Count:" "Std. Dev." "Weighted avg (USD)" "Average price" "Total FX"))
(check-equal (parse-csv "a,b\nx,1\ny,3\nMean,2\nTotal,4\nCount,2\n" '() '((total-rows . drop)))
             '((a b) ("x" 1) ("y" 3)))
(let ((text "a,b\nBP,1\nTotal,5\nShell,3\nGrand Total,20\n"))
  (for-each (lambda (options)
              (check-error-message (parse-csv text '() options)
                                   "(total-rows . drop-suspected) or (total-rows . keep-suspected)"))
            '(() ((total-rows . drop))))
  (check-equal (parse-csv text '() '((total-rows . drop-suspected))) '((a b) ("BP" 1) ("Shell" 3)))
  (check-equal (parse-csv text '() '((total-rows . keep-suspected)))
               '((a b) ("BP" 1) ("Total" 5) ("Shell" 3))))
(check-error-message (parse-csv "a,b,c\nEU,x,1\nEU,y,3\nEU,Average,2\nUS,z,9\nUS,Average,9\n")
                     "row 4, column 3 (c): the \"Average\" row")

;; Such a row is data if a total includes it, if it has an identifier, or in a table of statistics.
(check-equal (parse-csv "a,b\nBP,1\nTotal,5\nGrand Total,6\n" '() '((total-rows . drop)))
             '((a b) ("BP" 1) ("Total" 5)))
(for-each (lambda (text) (check-equal (length (parse-csv text)) 4))
          '("a,b,c\nBP,BP,1\nSHEL,Shell,2\nTTE,Total,7\n"
            "a,b\nIBM,1\nMAX,5\nSAP,2\n"
            "a,b\ncount,9\nmean,5\nmax,7\n"))

(let ((text "month,a,b\n1,1.5,2\n2,2.5,3\n\nYears\nyear,a,b,c\n1,2,3,4\n2,2,3,4\n3,2,3,4\n4,2,3,4\n"))
  (check-error-message (parse-csv text) "(footer-rows . 6)")
  (check-error-message (parse-csv text '() '((footer-rows . 2))) "(footer-rows . 6)")
  (check-equal (parse-csv text '() '((footer-rows . 6))) '((month a b) (1 1.5 2) (2 2.5 3))))
(check-error-message (parse-csv "a,b\nx,1\ny,2\nTotal,3\nNote\n" '() '((footer-rows . 1)))
                     "(footer-rows . 2)")

;; Files in the formats that vendors export.
(define (read-export name . options)
  (read-csv (format "tests/scheme/data/exports/~a.csv" name) '() options))
(for-each (match-lambda
            ((name column expected . options)
             (check-equal (table-column (apply read-export name options) column) expected)
             (unless (null? options)
               (check-error-message (apply read-export name (cdr options))
                                    (format "~s" (car options))))))
          '((holiday_first Close-AAPL #(#f 184.5 183.1))
            (numeric_tickers Close-7203 #(2635.0 2701.5))
            (series_descriptions |Market yield at 3-month| #(#f 5.46 5.48))
            (factor_returns Mom #(0.36 -2.14 #f))
            (reference_rates CYP #(#f #f))
            (fund_names Symbol #("AAPL" "VTI" "MSFT" "BND"))
            (fund_holdings Price #(181.91 148.5 100.0) (footer-rows . 3))
            (broker_positions |Market Value| #(18118.0 23290.0 1400.1) (total-rows . drop))
            (broker_statement Symbol #("SAP" "AAPL" "MSFT") (total-rows . drop))
            (mean_margins desk #("fx" "rates" "credit") (total-rows . drop))
            (multi_index_margins pnl-2023 #(10 1 5) (total-rows . drop) (header-rows . 3))
            (year_pivot |2024| #(200 #f 2) (total-rows . drop))
            (compact_pivot |Sum of PnL| #(100 200 50 25) (total-rows . drop))
            (nested_subtotals PnL #(100 20 50 7 9) (total-rows . drop))
            (numeric_keys id #(101 102 103) (total-rows . drop))
            (hidden_rows Symbol #("A" "B") (total-rows . drop))))
(check-raises (lambda (raised) (string-suffix? "(Open . string)" (error-object-message raised)))
              (read-export 'dividend_row))

;; The output of write-csv, after pandas' read_csv and to_csv.
(check-equal (parse-csv ",text,pnl,active,date\n0,'-a,-2.5,True,2027-01-08\n1,'=b,,,2027-01-09\n"
                        '((column-1 . skip) (active . boolean)))
             '((text pnl active date) ("-a" -2.5 #t "2027-01-08") ("=b" #f #f "2027-01-09")))

(check-equal (parse-csv "day,pnl\n1/2/2027,1\n13/2/2027,5\n,2\n" '((day . date)))
             '((day pnl) ("2027-02-01" 1) ("2027-02-13" 5) (#f 2)))
(check-error-message (parse-csv "day,pnl\n1/2/2027,1\n" '(date)) "column day: \"1/2/2027\" is ambiguous")

;; A title is never the header, and data rows are never titles.
(for-each (lambda (title)
            (check-equal (parse-csv (string-append title "key,sector,country\nIBM,IT,US\nBP,Oil,UK\n"))
                         '((key sector country) ("IBM" "IT" "US") ("BP" "Oil" "UK"))))
          '("As of,2027-01-08,\n" "Desk,FX,\n,,\n" "Client,Huxley,\nAccount,12,\n,,\n" "# Source: a, b, c\n"))
(let ((text "As of,2027-01-08\ndate,close\n2027-01-04,1.5\n2027-01-05,2\n"))
  (check-error-message (parse-csv text) "(skip-rows . 0) or (skip-rows . 1)")
  (check-equal (car (parse-csv text '() '((skip-rows . 1)))) '(date close))
  (check-equal (car (parse-csv text '((close . float)))) '(date close)))
(check-equal (parse-csv "a,b\nx,TBD\ny,1\n" '((b . string))) '((a b) ("x" "TBD") ("y" "1")))
(check-error-message (parse-csv "\"Two\nlines\",x\nkey,size\nIBM,1\n") "(skip-rows . 2)")
(check-equal (car (parse-csv "Account:,ABC\nkey,close\nIBM,1.5\nBP,2\n")) '(key close))
(check-equal (length (parse-csv "Unnamed: 0,sector\nIBM,IT\nBP,Oil\n")) 3)
(check-equal (length (parse-csv "key,exchange\nIBM,NYSE\nXOM,NYSE\n\nBP,LSE\n7203,TSE\n")) 5)
(for-each (lambda (text) (check-error-message (parse-csv text) "(skip-rows . 0) or"))
          '("Desk,FX,,\ntenor,90,100,110\n1Y,0.1,0.2,0.3\n2Y,0.1,0.2,0.3\n"
            "Desk,FX\n\nkey,sector\nIBM,IT\nBP,Oil\n"
            "Desk,FX\nkey,listed\nIBM,2001-01-02\nBP,2001-01-03\n"
            "key,kind,strike\nIBM,stock,\n\nAAPL,call,ATM\nMSFT,put,410\nNVDA,put,120\n"))

;; Titles above a cross table, whose corner cell is empty
(for-each (lambda (table)
            (for-each (lambda (title)
                        (check-equal (parse-csv (string-append title table)) (parse-csv table)))
                      '("As of,2027-01-08,,\n" "Account:,ABC\n\n" "PnL by desk\n")))
          '(",2025,2026,2027\nFX,20,18,17\nRates,21,19,18\n"
            ",90,100,110\n2027-01-04,20,18,17\n2027-01-05,21,19,18\n"
            ",2027-01-04,2027-01-05,2027-01-06\nFX,20,18,17\nRates,21,19,18\n"
            ",a,b,c\nFX,u,v,w\nRates,x,y,z\n"))
(check-equal (parse-csv "Desk,FX,,\n,,,\n,2025,2026,2027\nFX,1,2,3\nRates,4,5,6\n")
             '((column-1 |2025| |2026| |2027|) ("FX" 1 2 3) ("Rates" 4 5 6)))
(check-error-message (parse-csv ",PnL,,\n,2025,2026,2027\nFX,1,2,3\nRates,4,5,6\n") "(skip-rows . 1)")
(check-equal (length (parse-csv "id,name,\n,x,5\n2,y,6\n3,z,7\n")) 4)

;; Usual column names below a title as wide as a table of text, and as data
(check-error-message (parse-csv "Fund,Alpha,Q1\nUser ID,Email,Role\nu1,a@x,Manager\n") "(skip-rows . 1)")
(check-equal (car (parse-csv "old,new\nticker,symbol\ncurrency,ccy\n")) '(old new))
(check-equal (car (parse-csv "name,role\nCity,Client\nAnn,Trader\n")) '(name role))

;; Padded footnotes, and labels among dates
(let ((positions "key,size,price\nIBM,1,2.5\nXOM,5,4.25\n"))
  (for-each (lambda (note)
              (let ((text (string-append positions note)))
                (check-error-message (parse-csv text) "(footer-rows . 1)")
                (check-equal (parse-csv text '() '((footer-rows . 1))) (parse-csv positions))))
            '("Source: vendor,,\n" ",,\nUnaudited,,\n" "* estimated,,\n" "All figures in dollars,,\n"
              "End of report,,\n" "(2 rows),,\n" "END OF FILE,,\n" "Fin du rapport,,\n" "EOF,,\n" "Stand:,,-\n"))
  (check-error-message (parse-csv "key,size\nApple Inc,1\nExxon Mobil,5\n2 rows selected,\n") "footnote")
  (for-each (match-lambda
              ((text last-row)
               (check-error-message (parse-csv text) "(total-rows . keep)")
               (check-equal (last (parse-csv text '() '((total-rows . keep)))) last-row)))
            `(("key,size\nApple,1\nBank of America,\n" ("Bank of America" #f))
              (,(string-append positions "Accrued interest,,\n") ("Accrued interest" #f #f))))
  (check-equal (last (parse-csv "key,size\nRio Tinto,1\nRio Tinto,\n")) '("Rio Tinto" #f))
  (check-equal (last (parse-csv (string-append positions "BP,,\n"))) '("BP" #f #f)))
(let* ((rows "2027-01-04,1.5\n2027-01-05,2.0\n") (expected (parse-csv (string-append "date,fund\n" rows))))
  (check-equal (parse-csv (string-append "date,fund\ndd/mm/yyyy,\n" rows "-,-\n")) expected)
  (check-equal (parse-csv (string-append "date,fund\n,-\n" rows)) expected)
  (check-equal (parse-csv (string-append "date,fund\n" rows "Sortino,7\n") '() '((total-rows . drop)))
               expected)
  (check-error-message (parse-csv (string-append "date,fund\nUnits,-\n" rows)) "(header-rows . 2)"))
(check-equal (parse-csv ",pnl\n0,1.5\n1,2.25\nTotal,3.75\n" '(skip) '((total-rows . drop)))
             '((pnl) (1.5) (2.25)))

;; Text that looks like numbers with commas
(for-each (lambda (columns)
            (let ((table (make-table columns)))
              (check-equal (read-csv (open-input-string
                                       (call-with-output-string (lambda (port) (write-csv table port)))))
                           table)))
          '(((ids "101,102" "1,5") (size 1 2)) ((ids "101,102" "103")) ((ids "101,102") (key "7"))))
(check-equal (parse-csv "\"key\",\"value\"\nA,\"1,250.5\"\n") '((key value) ("A" 1250.5)))

;; A header with a date, above a row without a key
(check-equal (length (parse-csv "sector,2027-01-04\n,1.5\nEnergy,2.5\nBanks,3.5\n")) 4)
(check-error-message (parse-csv "sector,2027-01-04,\n,1.5,2\nEnergy,2.5,3\nBanks,3.5,4\n") "skip-rows")

;; A first row that has the types of the rows below it is no header. Years and ascending integers differ.
(for-each (lambda (text) (check-error-message (parse-csv text) "(header . #f)"))
          '("IBM,182.5\nXOM,104.25\n" "20270106,ESTR,0.0191\n20270107,ESTR,0.0192\n" "IBM,2000\nXOM,150\n"
            "\"IBM\",\"5\"\n\"XOM\",\"6\"\n" "IBM,,5.5\nXOM,,4.5\n" "0700,Tencent\n0005,HSBC\n"
            "IBM,NA\nXOM,4.5\n"))
(for-each (lambda (header) (check-equal (length (parse-csv (string-append header "1Y,0.1,0.2\n2Y,0.3,0.4\n"))) 3))
          '("tenor,90,100\n" "tenor,90%,100%\n" "tenor,2027,2026\n" "tenor,low,2027\n" "\"tenor\",\"0.5\",\"0.1\"\n"))

;; Identifiers that have the form of an exponent
(check-equal (parse-csv "a,b\n594918104,1E3\n34959E109,25e6\n") '((a b) ("594918104" 1000.0) ("34959E109" 25e6)))
(check-equal (parse-csv "a\n25E6\n" '(number)) '((a) (25e6)))
(check-error-message (parse-csv "a\n1.5\n2\n1e999\n") "\"1e999\" is not a number")

;; Spaces as the delimiter
(let ((text "date        name    rate\n2027-01-06  \"a b\"   0.5\n  2027-01-07 c 1.5 \n"))
  (check-error-message (parse-csv "date rate\n2027-01-06 0.5\n2027-01-07 1.5\n") "(delimiter . #\\space)")
  (check-equal (parse-csv text '() '((delimiter . #\space)))
               '((date name rate) ("2027-01-06" "a b" 0.5) ("2027-01-07" "c" 1.5))))
(for-each (lambda (text) (check-equal (length (parse-csv text)) 3))
          '("Fund name\nFund 1\nFund 2\n" "Trade date\n8 Jan 2027\n9 Jan 2027\n" "Net amount\nCHF 1.5\nCHF 2.5\n"))

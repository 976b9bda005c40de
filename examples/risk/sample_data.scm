;; Generates synthetic prices and a portfolio, as CSV text in the formats that main.scm reads.

(define sample-symbol-count 16)
(define sample-day-count 501)
(define sample-position-count 2000)

(define (get-sample-symbol index) (format "EQ~a" index))

(define (round-to-hundredths number) (/ (round (* 100.0 number)) 100.0))

(define (format-csv columns)
  (let ((port (open-output-string)))
    (write-csv (make-table columns) port)
    (get-output-string port)))

;; A random walk that ends at 100, driven by a market factor and by the underlying's own factor.
(define (generate-price-history index)
  (let ((market-rng (make-rng 1 0))
        (own-rng (make-rng 1 (+ index 1))))
    (do ((day 0 (+ day 1))
         (price 100.0 (* price (exp (+ (* 0.009 (rng-normal! market-rng))
                                       (* 0.012 (rng-normal! own-rng))))))
         (history '() (cons (round-to-hundredths price) history)))
        ((= day sample-day-count) (list->vector history)))))

(define (generate-prices-csv)
  (format-csv (cons (cons 'day (list->vector (iota sample-day-count)))
                    (map (lambda (index)
                           (cons (string->symbol (get-sample-symbol index))
                                 (generate-price-history index)))
                         (iota sample-symbol-count)))))

(define (generate-portfolio-csv)
  ;; Each cell is (get-choice n) for a random n below `choice-count`.
  (define (generate-column name stream choice-count get-choice)
    (let ((rng (make-rng 2 stream)))
      (cons name (vector-unfold (lambda (row-index) (get-choice (rng-integer! rng choice-count)))
                                sample-position-count))))
  (format-csv
   (list (generate-column 'symbol 0 sample-symbol-count get-sample-symbol)
         (generate-column 'kind 1 2 (lambda (n) (if (zero? n) "call" "put")))
         (generate-column 'quantity 2 30 (lambda (n) (* 10 (- n 12))))
         (generate-column 'strike 3 9 (lambda (n) (+ 80 (* 5 n))))
         (generate-column 'expiry 4 8 (lambda (n) (* 0.25 (+ n 1))))
         (generate-column 'volatility 5 21 (lambda (n) (/ (+ n 15) 100.0))))))

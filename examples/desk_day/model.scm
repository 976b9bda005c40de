;; A desk's day: Parquet history into datasets, a native pricer in a map, and a report.

;; Stands in for the firm's history: a file of closing prices for each ticker.
(define (write-sample-history directory tickers)
  (for-each (lambda (ticker)
              (write-parquet (sql "SELECT ? AS ticker, DATE '2026-01-01' + day::INTEGER AS day,
                                          100 * exp(sin(day * day + ascii(?)) / 50) AS close
                                   FROM range(251) AS days(day)"
                                  '()
                                  (list ticker ticker))
                             (format "~a/~a.parquet" directory ticker)
                             '((day . date))))
            tickers))

;; Stores each ticker's spot in each historical scenario, for a spot of 100 today.
(define (publish-scenarios! pattern tickers)
  (let ((history (read-parquet pattern)))
    (for-each (lambda (ticker)
                (let ((scenarios (sql "SELECT 100 * close / lag(close) OVER (ORDER BY day) AS spot
                                       FROM history WHERE ticker = ?
                                       QUALIFY spot IS NOT NULL ORDER BY day"
                                      `((history . ,history))
                                      (list ticker))))
                  (dataset-put! (list 'spots ticker) (vector->list (table-column scenarios 'spot)))))
              tickers)))

;; `book` has the columns ticker, strike and quantity. Returns each ticker's 99% value at risk.
(define (report-risk library book)
  (define price-call (foreign-procedure library "price_call" '(double double double double) 'double))
  (define (compute-pnl ticker strike quantity)
    (let* ((spots (dataset-ref (list 'spots ticker)))
           (repeat-value (lambda (value) (make-list (length spots) value)))
           (base-price (price-call 100 strike 0.2 1)))
      (map (lambda (price) (* quantity (- price base-price)))
           (foreign-map price-call spots (repeat-value strike) (repeat-value 0.2) (repeat-value 1)))))
  (let* ((positions (table->rows (table-select book 'ticker 'strike 'quantity)))
         (pnl (parallel-map (lambda (position) (apply compute-pnl position)) positions))
         (rows (append-map (lambda (position amounts)
                             (map (lambda (scenario amount) (list (car position) scenario amount))
                                  (iota (length amounts))
                                  amounts))
                           positions
                           pnl)))
    (sql "SELECT ticker, -quantile_disc(total, 0.01) AS value_at_risk
          FROM (SELECT ticker, scenario, sum(amount) AS total FROM pnl GROUP BY ALL)
          GROUP BY ticker ORDER BY ticker"
         `((pnl . ,(rows->table '(ticker scenario amount) rows))))))

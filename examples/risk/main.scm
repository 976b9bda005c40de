;; Greeks, and one-day historical and Monte Carlo value at risk. Run it from the repository root:
;;
;;   alate run --nodes 4 examples/risk/main.scm [-- PRICES.csv PORTFOLIO.csv]
;;
;; PRICES.csv has one column per symbol and one row per day: in any order if it has a date column,
;; and otherwise oldest first. PORTFOLIO.csv has the columns symbol, kind (stock, call or put),
;; quantity, strike, expiry (years) and volatility.

(include "pricing.scm")
(include "market.scm")
(include "simulation.scm")
(include "greeks.scm")
(include "sample_data.scm")

(define books
  (match (command-line)
    ((_ prices-path portfolio-path)
     (publish-books! (read-csv prices-path) (read-csv portfolio-path)))
    ((or () (_))
     (publish-books! (read-csv (open-input-string (generate-prices-csv)))
                     (read-csv (open-input-string (generate-portfolio-csv)))))
    (_ (error "expected no arguments, or PRICES.csv PORTFOLIO.csv" (cdr (command-line))))))

;; Prints the risk figures of the P&L vector that the thunk `simulate` returns.
(define (report-risk title simulate)
  (let* ((start-jiffy (current-jiffy))
         (pnl (simulate))
         (elapsed-ms (quotient (* 1000 (- (current-jiffy) start-jiffy)) (jiffies-per-second))))
    (display (format "~%~a, ~a scenarios (~a ms)~%" title (f64vector-length pnl) elapsed-ms))
    (display (format "  99% value at risk      ~12,2F~%" (compute-value-at-risk pnl 99/100)))
    (display (format "  99% expected shortfall ~12,2F~%" (compute-expected-shortfall pnl 99/100)))
    (display-histogram pnl)))

(display (format "~a positions in ~a underlyings, on the nodes ~a~%"
                 (length (append-map book-positions books)) (length books) (nodes)))
(report-greeks books)
(report-risk "Historical simulation" (lambda () (simulate-historical-pnl books)))
(report-risk "Monte Carlo simulation" (lambda () (simulate-monte-carlo-pnl books 10000 42)))

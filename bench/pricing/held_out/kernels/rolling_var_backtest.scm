;; Counts the days on which a loss exceeded the 99% VaR of the previous 250.
;; Style: built-in statistics on a copy of each window.

(define pnl (list->f64vector (map car input-rows)))

(define (run-kernel)
  (let* ((days (iota (- (f64vector-length pnl) 250) 250))
         (limits (map (lambda (day) (quantile (f64vector-copy pnl (- day 250) day) 0.01)) days)))
    (list (count (lambda (day limit) (< (f64vector-ref pnl day) limit)) days limits)
          (mean limits))))

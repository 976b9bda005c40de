;; The profit of a short call that is delta-hedged within a band, with transaction costs.
;; Style: a mutable account record, parameters in a hash table, and the built-in statistics.

(define-record-type account
  (make-account cash shares)
  account?
  (cash account-cash set-account-cash!)
  (shares account-shares set-account-shares!))

(define settings
  (alist->hash-table (map cons '(strike volatility rate cost band) (car input-rows))))

(define (get-setting name) (hash-table-ref settings name))

(define (compute-delta spot remaining-time)
  (let ((volatility (get-setting 'volatility)))
    (normal-cdf (/ (+ (log (/ spot (get-setting 'strike)))
                      (* (+ (get-setting 'rate) (* 0.5 volatility volatility)) remaining-time))
                   (* volatility (sqrt remaining-time))))))

(define (rebalance! account target spot)
  (let ((quantity (- target (account-shares account))))
    (when (> (abs quantity) (get-setting 'band))
      (set-account-cash! account (- (account-cash account)
                                    (* quantity spot)
                                    (* (get-setting 'cost) (abs quantity) spot)))
      (set-account-shares! account target))))

(define (simulate-profit rng day-count)
  (let* ((account (make-account 4.5 0.0))
         (dt (/ 1.0 252))
         (volatility (get-setting 'volatility))
         (drift (* (- 0.06 (* 0.5 volatility volatility)) dt))
         (growth (exp (* (get-setting 'rate) dt))))
    (do ((day 0 (+ day 1))
         (spot 100.0 (* spot (exp (+ drift (* volatility (sqrt dt) (rng-normal! rng)))))))
        ((= day day-count)
         (- (+ (account-cash account) (* (account-shares account) spot))
            (max 0.0 (- spot (get-setting 'strike)))))
      (rebalance! account (compute-delta spot (* (- day-count day) dt)) spot)
      (set-account-cash! account (* (account-cash account) growth)))))

(define (run-kernel)
  (let* ((rng (make-rng 2027))
         (profits (vector-tabulate (lambda (path) (simulate-profit rng 63)) 5000)))
    (list (mean profits) (standard-deviation profits) (quantile profits 0.01))))

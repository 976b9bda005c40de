;; Prices 10,000 semiannual bonds from calendar dates under three day count conventions.
;; Style: date records, case and integer arithmetic, with exact year fractions.

(define-record-type date
  (make-date year month day) date? (year date-year) (month date-month) (day date-day))

(define (add-months date count)
  (let-values (((years month) (floor/ (+ (date-month date) count -1) 12)))
    (make-date (+ (date-year date) years) (+ month 1) (date-day date))))

(define (date->serial date)
  (let ((year (if (<= (date-month date) 2) (- (date-year date) 1) (date-year date)))
        (month (modulo (+ (date-month date) 9) 12)))
    (+ (* 365 year) (quotient year 4) (- (quotient year 100)) (quotient year 400)
       (quotient (+ (* 153 month) 2) 5) (date-day date))))

(define (compute-year-fraction convention start end)
  (case convention
    ((act/360) (/ (- (date->serial end) (date->serial start)) 360))
    ((act/365) (/ (- (date->serial end) (date->serial start)) 365))
    ((thirty/360) (/ (+ (* 360 (- (date-year end) (date-year start)))
                        (* 30 (- (date-month end) (date-month start)))
                        (- (date-day end) (date-day start)))
                     360))
    (else (error "unknown day count convention" convention))))

(define today (make-date 2027 1 8))

(define (price-bond coupon period-count convention)
  (let loop ((period 1) (start today) (total 0))
    (let* ((end (add-months start 6))
           (discount (exp (* -0.03 (compute-year-fraction 'act/365 today end))))
           (total (+ total (* coupon (compute-year-fraction convention start end) discount))))
      (if (= period period-count) (+ total (* 100 discount)) (loop (+ period 1) end total)))))

(define bonds
  (list-tabulate 10000
                 (lambda (index)
                   (list (draw-uniform 1 index 1 7)
                         (+ 1 (modulo index 20))
                         (list-ref '(act/360 act/365 thirty/360) (modulo index 3))))))

(define (run-kernel) (map (lambda (bond) (apply price-bond bond)) bonds))

;; Fama-MacBeth t statistics of five factor premiums, from monthly cross-sectional regressions.
;; Style: a script of library calls for statistics and matrices, as in R or MATLAB.

(define stock-count 500)

;; A matrix per month, with a row for the returns and one for each characteristic.
(define panel
  (let loop ((rows input-rows))
    (if (null? rows)
        '()
        (cons (map list->vector (matrix-transpose (take rows stock-count)))
              (loop (drop rows stock-count))))))

(define (standardize-scores scores)
  (let ((center (mean scores)) (scale (standard-deviation scores)))
    (vector-map (lambda (score) (/ (- score center) scale)) scores)))

(define (estimate-premiums month)
  (let ((regressors (cons (make-vector stock-count 1.0) (map standardize-scores (cdr month)))))
    (least-squares (matrix-transpose regressors) (car month))))

(define (compute-t-statistic premiums)
  (/ (mean premiums) (/ (standard-deviation premiums) (sqrt (length panel)))))

(define (run-kernel)
  (map compute-t-statistic (matrix-transpose (map estimate-premiums panel))))

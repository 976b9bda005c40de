;; Usage: alate run --connect HOST:PORT driver.scm -- SHAPE_FILE UNDERLYING_COUNT SECONDS
;; Repeats one shape of a desk VaR for SECONDS, and prints its latency. SHAPE_FILE defines
;; (compute-profits volatility), which returns the book's profit in each scenario as a vector.
;; The volatility alternates, so a stale setting or cache entry gives a wrong answer.

(include "../measurement.scm")

(define-values (shape-file underlying-count duration)
  (match (cdr (command-line))
    ((file count seconds) (values file (string->number count) (string->number seconds)))))

(include "desk.scm")

(parallel-map (lambda (underlying)
                (dataset-put! (get-dataset-name underlying) (simulate-spots underlying)))
              underlyings)

(load shape-file)

(define (make-test-case volatility)
  (cons volatility
        (sum-vectors (map (lambda (underlying positions)
                            (revalue-positions (simulate-spots underlying) positions volatility))
                          underlyings sub-books))))

(define (measure-milliseconds test-case)
  (let-values (((seconds profits) (time-thunk (lambda () (compute-profits (car test-case))))))
    (unless (vector= (lambda (actual expected) (< (abs (- actual expected)) 1e-6))
                     profits (cdr test-case))
      (error "wrong profits for the shape, underlying count and volatility"
             shape-file underlying-count (car test-case)))
    (* 1000 seconds)))

(let* ((test-cases (apply circular-list (map make-test-case '(0.2 0.25 0.3))))
       (first-latency (measure-milliseconds (car test-cases)))
       (deadline (+ (get-seconds) duration)))
  (let loop ((test-cases (cdr test-cases)) (previous '()))
    (let ((latencies (cons (measure-milliseconds (car test-cases)) previous)))
      (if (< (get-seconds) deadline)
          (loop (cdr test-cases) latencies)
          (format #t "~4F datasets ~4F jobs  first ~7,1F  p50 ~7,1F  max ~7,1F ms~%"
                  underlying-count (length latencies) first-latency (median latencies)
                  (apply max latencies))))))

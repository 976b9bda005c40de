;; Options, measurement and checks for the sending scenarios.

(load "../measurement.scm")

;; Returns the number after `name` on the command line, or `default`.
(define (get-option name default)
  (let ((tail (member name (command-line))))
    (if tail (string->number (cadr tail)) default)))

;; Sanitizers inflate resident memory, so the tests pass `--check-memory 0` under them.
(define checks-memory? (= (get-option "--check-memory" 1) 1))

(define (report-figure name value unit)
  (display (format "~a: ~a ~a~%" name (/ (round (* 100. value)) 100) unit))
  (flush-output-port))

;; Returns a thunk that gives the largest increase of the statistic `name` on any of `node-list`.
(define (track-growth name node-list)
  (define (read-values) (map (lambda (node) (get-statistic name node)) node-list))
  (let ((initial-values (read-values)))
    (lambda () (apply max (map - (read-values) initial-values)))))

;; Polls `get-value` until it is at most `limit` or `timeout` has passed; returns its last result.
(define (wait-until-below get-value limit timeout)
  (let ((deadline (+ (get-seconds) timeout)))
    (let poll ((value (get-value)))
      (if (or (<= value limit) (> (get-seconds) deadline))
          value
          (begin (sleep 0.25) (poll (get-value)))))))

;; Runs the (name . thunk) entries that the command line names, or all if it names none.
(define (run-scenarios scenarios)
  (let ((named (filter (lambda (scenario) (member (car scenario) (command-line))) scenarios)))
    (for-each (lambda (scenario)
                (display (format "[~a]~%" (car scenario)))
                ((cdr scenario)))
              (if (null? named) scenarios named))))

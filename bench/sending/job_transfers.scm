;; The CPU time that a job spends on its capture and its results, apart from any computation.
;; Usage: alate run --nodes 8 --threads 1 bench/sending/job_transfers.scm -- SCENARIO [JOB-COUNT]

(load "../measurement.scm")
(load "../main_job/model.scm")

(define position-count 1300)
(define task-count 1000)
(define scenario-count 500)

;; About 70 KB, in 20 slices.
(define (make-book job-index)
  (define (make-slice slice-index)
    (list->vector (list-tabulate (/ position-count 20)
                                 (lambda (index)
                                   (make-position 'call (+ 90.5 job-index) (+ 0.25 slice-index) 0.2 index)))))
  (list->vector (list-tabulate 20 make-slice)))

(define (check-answer actual expected)
  (unless (= actual expected) (error "wrong answer" actual expected)))

(define (run-on-servers thunk) (map await (map (lambda (node) (async node thunk)) (nodes))))

(define (send-nothing job-index)
  (for-each (lambda (result) (check-answer result job-index)) (run-on-servers (lambda () job-index))))

(define (send-book job-index)
  (let* ((book (make-book job-index))
         (get-strike (lambda () (position-strike (vector-ref (vector-ref book 3) 5)))))
    (for-each (lambda (result) (check-answer result (get-strike)))
              (parallel-map (lambda (index) (get-strike)) (iota (* 4 (length (nodes))))))))

(define (make-result-scenario convert get-size)
  (lambda (job-index)
    (for-each (lambda (result) (check-answer (get-size result) scenario-count))
              (parallel-map (lambda (index) (convert (make-f64vector scenario-count (+ index 0.5))))
                            (iota task-count)))))

(define (convert-to-table numbers)
  (do ((table (make-hash-table))
       (index 0 (+ index 1)))
      ((= index scenario-count) table)
    (hash-table-set! table index (f64vector-ref numbers index))))

(define scenarios
  `(("empty" . ,send-nothing)
    ("book" . ,send-book)
    ("f64vectors" . ,(make-result-scenario values f64vector-length))
    ("lists" . ,(make-result-scenario f64vector->list length))
    ("tables" . ,(make-result-scenario convert-to-table hash-table-size))))

(define (read-cpu-seconds node-names)
  (apply + (map (lambda (node) (get-statistic 'cpu-seconds node)) node-names)))

(define (measure-scenario name job-count)
  (let ((run-job (cdr (assoc name scenarios))))
    (run-job -1)
    (let ((server-seconds (read-cpu-seconds (nodes)))
          (client-seconds (read-cpu-seconds (list (current-node)))))
      (repeat-times job-count run-job)
      (display (format "~a: ~a microseconds per job on the client, and ~a on each server~%" name
                       (round (/ (- (read-cpu-seconds (list (current-node))) client-seconds)
                                 job-count 1e-6))
                       (round (/ (- (read-cpu-seconds (nodes)) server-seconds)
                                 job-count (length (nodes)) 1e-6)))))))

(match (cdr (command-line))
  ((name) (measure-scenario name 100))
  ((name job-count) (measure-scenario name (string->number job-count))))

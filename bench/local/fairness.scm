;; The latency of short requests while another account keeps every server busy.
;; Usage: alate run --nodes N bench/local/fairness.scm -- BUSY-COUNT FAN-OUT ITERATIONS
;; Each server runs BUSY-COUNT endless loops as daemons, which have an account of their own. A
;; request runs a loop of ITERATIONS on each of FAN-OUT servers. Use temporary servers only.

(load "../measurement.scm")

(define request-count 1000)

(define (sum-integers count)
  (do ((index 0 (+ index 1)) (total 0 (+ total index))) ((= index count) total)))

(define (start-busy-processes count)
  (let ((start-time (+ (current-second) 2)))
    (define (run-loop)
      (sleep (- start-time (current-second)))
      (sum-integers -1))
    (for-each (lambda (node)
                (spawn-daemon node (lambda () (list-tabulate count (lambda (_) (spawn run-loop))))))
              (nodes))))

(define (measure-request servers iteration-count)
  (let ((parent (self)) (start (get-seconds)))
    (for-each (lambda (node) (spawn node (lambda () (send parent (sum-integers iteration-count)))))
              servers)
    (for-each (lambda (_)
                (unless (= (recv) (/ (* iteration-count (- iteration-count 1)) 2))
                  (error "wrong answer")))
              servers)
    (exact (round (* 1e6 (- (get-seconds) start))))))

(define (measure-requests fan-out iteration-count)
  (let ((servers (apply circular-list (nodes))))
    (list-tabulate request-count
                   (lambda (index)
                     (sleep 0.01)
                     (measure-request (take (drop servers (* index fan-out)) fan-out)
                                      iteration-count)))))

(match (map string->number (cdr (command-line)))
  ((busy-count fan-out iteration-count)
   (start-busy-processes busy-count)
   (sleep 5)
   (let ((latencies (measure-requests fan-out iteration-count)))
     (for-each (lambda (percent)
                 (display (format "request_p~a ~a us~%" percent
                                  (exact (round (quantile latencies (/ percent 100)))))))
               '(50 99)))))

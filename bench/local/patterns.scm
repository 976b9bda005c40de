;; Common messaging patterns on one node. patterns.erl has the same programs in Erlang.
;; Usage: alate run --threads N bench/local/patterns.scm -- BENCHMARK

(load "common.scm")

(define (run-in-parallel count procedure)
  (let ((parent (self)))
    (repeat-times count (lambda (index) (spawn-link (lambda () (procedure index) (send parent 1)))))
    (check-answer (sum-messages count) count)))

(define (serve-table table)
  (recv (('call from ('put key value)) (hash-table-set! table key value) (reply from 'ok))
        (('call from ('get key)) (reply from (list 'ok (hash-table-ref table key)))))
  (serve-table table))

(define (measure-server client-count call-count)
  (let ((server (spawn-link (lambda () (serve-table (make-hash-table))))))
    (define (run-client key)
      (repeat-times (quotient call-count 2)
                    (lambda (value)
                      (call server (list 'put key value) 60)
                      (check-answer (cadr (call server (list 'get key) 60)) value))))
    (measure-rate "server" (* client-count call-count) "calls/s"
                  (lambda () (run-in-parallel client-count run-client)))))

;; Each receive skips 20 older messages.
(define (measure-selective-receive count)
  (let ((peer (spawn-link echo-messages)))
    (define (exchange-messages index)
      (send peer (list (self) (list 'result index)))
      (recv (('result value) (check-answer value index))))
    (repeat-times 20 (lambda (index) (send (self) (list 'unrelated index))))
    (measure-rate "selective" (* 2 count) "messages/s"
                  (lambda () (repeat-times count exchange-messages)))))

(define (measure-echo name count payload get-length)
  (let ((peer (spawn-link echo-messages)) (expected (get-length payload)))
    (define (exchange-messages _)
      (send peer (list (self) payload))
      (check-answer (get-length (recv)) expected))
    (measure-rate name (* 2 count) "messages/s" (lambda () (repeat-times count exchange-messages)))))

(define (measure-timeouts count)
  (define (echo-with-timeout)
    (recv ((sender value) (send sender value) (echo-with-timeout)) (after 60 #f)))
  (let ((peer (spawn-link echo-with-timeout)))
    (define (exchange-messages index)
      (send peer (list (self) index))
      (recv (value (check-answer value index)) (after 60 (error "no reply for index" index))))
    (measure-rate "timeouts" (* 2 count) "messages/s"
                  (lambda () (repeat-times count exchange-messages)))))

(define (count-ticks count price)
  (recv (('tick sequence quotes)
         (check-answer sequence count)
         (count-ticks (+ count 1) (+ (f64vector-ref quotes 0) (f64vector-ref quotes 1))))
        (('report sender) (send sender count) (count-ticks count price))))

;; Sends a tick to each process in a scattered order, and waits for the receivers after every 100.
(define (measure-fan-out name process-count round-count)
  (let ((pids (vector-unfold (lambda (_) (spawn (lambda () (count-ticks 0 0.0)))) process-count))
        (quotes (make-f64vector 12 101.25)))
    (define (send-ticks sequence)
      (repeat-times process-count
                    (lambda (index)
                      (let ((pid (vector-ref pids (modulo (* index 7919) process-count))))
                        (send pid (list 'tick sequence quotes))
                        (when (= (modulo index 100) 99)
                          (send pid (list 'report (self)))
                          (check-answer (recv) (+ sequence 1)))))))
    (send-ticks 0)
    (measure-rate name (* process-count round-count) "messages/s"
                  (lambda () (repeat-times round-count (lambda (index) (send-ticks (+ index 1))))))))

;; Four stages, with at most 10,000 messages in flight.
(define (measure-pipeline window-count)
  (let ((first (spawn-chain 4 (self))))
    (define (run-window _)
      (repeat-times 10000 (lambda (index) (send first index)))
      (check-answer (sum-messages 10000) (+ 49995000 40000)))
    (measure-rate "pipeline" (* 5 10000 window-count) "messages/s"
                  (lambda () (repeat-times window-count run-window)))))

(define (measure-monitors count)
  (define (monitor-child index)
    (let-values (((pid ref) (spawn-monitor (lambda () index))))
      (recv (('down actual-ref _ 'normal) (where (eq? actual-ref ref)) #t))))
  (measure-rate "monitors" count "processes/s" (lambda () (repeat-times count monitor-child))))

;; 200 linked processes at a time each return 250 floats.
(define (measure-scatter-gather round-count)
  (let ((parent (self)))
    (define (spawn-child index)
      (spawn-link (lambda () (send parent (cons index (make-f64vector 250 (inexact index)))))))
    (define (run-round _)
      (repeat-times 200 spawn-child)
      (for-each (lambda (result) (check-answer (f64vector-ref (cdr result) 249) (car result)))
                (list-tabulate 200 (lambda (_) (recv)))))
    (measure-rate "scatter_gather" (* 200 round-count) "processes/s"
                  (lambda () (repeat-times round-count run-round)))))

;; The server keeps a new record after each message, so each activation has survivors.
(define (measure-state count)
  (define (serve-state state)
    (recv ((sender value) (send sender (vector-ref state 0))
                          (serve-state (vector (+ value 1) sender (list value value))))))
  (let ((peer (spawn-link (lambda () (serve-state (vector 0))))))
    (define (exchange-messages index)
      (send peer (list (self) index))
      (check-answer (recv) index))
    (measure-rate "state" (* 2 count) "messages/s"
                  (lambda () (repeat-times count exchange-messages)))))

(define (measure-sleepers process-count sleep-count)
  (define (run-sleeper _) (repeat-times sleep-count (lambda (_) (sleep 0.001))))
  (measure-rate "sleepers" (* process-count sleep-count) "timers/s"
                (lambda () (run-in-parallel process-count run-sleeper))))

(match (cdr (command-line))
  (("server") (measure-server 100 20000))
  (("selective") (measure-selective-receive 1000000))
  (("records")
   (measure-echo "records" 100000
                 (list-tabulate 100 (lambda (index) (vector 'trade index (* index 1.5)))) length))
  (("floats") (measure-echo "floats" 500000 (make-f64vector 1000 1.5) f64vector-length))
  (("timeouts") (measure-timeouts 2000000))
  (("fan_out") (measure-fan-out "fan_out" 1000 3000))
  (("cold") (measure-fan-out "cold" 500000 4))
  (("pipeline") (measure-pipeline 200))
  (("monitors") (measure-monitors 1000000))
  (("scatter_gather") (measure-scatter-gather 2500))
  (("state") (measure-state 2000000))
  (("sleepers") (measure-sleepers 20000 100)))

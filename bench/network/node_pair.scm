;; Messaging between the first two servers of a cluster:
;;   alate run --connect HOST:PORT bench/network/node_pair.scm -- BENCHMARK
;; BENCHMARK is a name in `benchmarks`. Prints a name and a number per line, and checks every message.

(load "../measurement.scm")

(define batch-size 500)

;; At most two batches per sender are unacknowledged.
(define (send-quotes receiver count)
  (do ((sequence 1 (+ sequence 1))) ((> sequence count))
    (send receiver (vector 'price sequence 'eurusd 101.25))
    (when (and (zero? (remainder sequence batch-size)) (> sequence batch-size)) (recv)))
  (unless (eqv? (recv) count) (error "wrong final acknowledgement")))

(define (receive-quotes sender expected)
  (match (recv)
    (#('price sequence 'eurusd 101.25)
     (unless (= sequence expected) (error "wrong sequence number" sequence expected))))
  (when (zero? (remainder expected batch-size)) (send sender expected))
  (receive-quotes sender (+ expected 1)))

;; Runs `sender-count` processes that each call `run-sender`, which causes `count` messages.
(define (measure-senders sender-count count run-sender)
  (define parent (self))
  (define (start-sender _) (spawn-link (lambda () (run-sender) (send parent 'done))))
  (let ((seconds (measure-seconds (lambda ()
                                    (repeat-times sender-count start-sender)
                                    (repeat-times sender-count (lambda (_) (recv ('done #t))))))))
    `((message_count ,(* sender-count count))
      (messages_per_second ,(/ (* sender-count count) seconds)))))

(define (spawn-quote-receiver remote)
  (let ((sender (self)))
    (spawn-link remote (lambda () (receive-quotes sender 1)))))

(define (measure-throughput remote)
  (define count 500000)
  (measure-senders 16 count (lambda () (send-quotes (spawn-quote-receiver remote) count))))

;; As `throughput`, but each sender alternates between 8 receivers, so it sends no bursts.
(define (measure-scatter remote)
  (define count 50000)
  (define (run-sender)
    (let ((receivers (map (lambda (_) (spawn-quote-receiver remote)) (iota 8))))
      (do ((sequence 1 (+ sequence 1))) ((> sequence count))
        (for-each (lambda (pid) (send pid (vector 'price sequence 'eurusd 101.25))) receivers)
        (when (zero? (remainder sequence batch-size))
          (for-each (lambda (_) (unless (eqv? (recv) sequence) (error "wrong acknowledgement")))
                    receivers)))))
  (measure-senders 16 (* 8 count) run-sender))

;; Each of 4,000 pairs has one message in flight, so every message also wakes a process.
(define (measure-many-pairs remote)
  (define count 500)
  (define (run-sender)
    (let* ((sender (self))
           (peer (spawn remote (lambda () (repeat-times count (lambda (_) (send sender (recv))))))))
      (repeat-times count (lambda (index)
                            (send peer (vector 'price index 'eurusd 101.25))
                            (unless (eqv? (vector-ref (recv) 1) index) (error "wrong echo"))))))
  (measure-senders 4000 (* 2 count) run-sender))

(define (measure-round-trip remote)
  (define parent (self))
  (define peer (spawn-link remote (lambda () (let loop () (send parent (recv)) (loop)))))
  (define (time-round-trip index)
    (measure-seconds (lambda ()
                       (send peer index)
                       (unless (eqv? (recv) index) (error "wrong echo" index)))))
  (for-each time-round-trip (iota 2000))
  (let ((times (make-f64vector 20000)))
    (do ((index 0 (+ index 1))) ((= index (f64vector-length times)))
      (f64vector-set! times index (time-round-trip index)))
    `((round_trip_p50_us ,(* 1e6 (quantile times 0.5)))
      (round_trip_p99_us ,(* 1e6 (quantile times 0.99))))))

(define (measure-spawn-rate remote batch-count outstanding-count)
  (define parent (self))
  (define indexes (iota outstanding-count))
  (define (run-batch _)
    (for-each (lambda (index) (spawn remote (lambda () (send parent index)))) indexes)
    (unless (equal? (sort (map (lambda (_) (recv)) indexes) <) indexes) (error "wrong replies")))
  (/ (* batch-count outstanding-count)
     (measure-seconds (lambda () (repeat-times batch-count run-batch)))))

(define (measure-remote-spawn remote)
  `((sequential_spawns_per_second ,(measure-spawn-rate remote 20000 1))
    (pipelined_spawns_per_second ,(measure-spawn-rate remote 1000 1000))))

(define benchmarks
  `(("throughput" . ,measure-throughput)
    ("scatter" . ,measure-scatter)
    ("many_pairs" . ,measure-many-pairs)
    ("round_trip" . ,measure-round-trip)
    ("remote_spawn" . ,measure-remote-spawn)))

(let ((run-benchmark (cdr (assoc (cadr (command-line)) benchmarks)))
      (remote (cadr (nodes)))
      (client (self)))
  (spawn-link (car (nodes)) (lambda () (send client (run-benchmark remote))))
  (for-each (lambda (result) (display (apply format "~a ~a~%" result))) (recv)))

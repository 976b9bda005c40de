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

(define (measure-throughput remote)
  (define pair-count 16)
  (define count 500000)
  (define parent (self))
  (define (run-pair)
    (let ((sender (self)))
      (send-quotes (spawn-link remote (lambda () (receive-quotes sender 1))) count)
      (send parent 'done)))
  (let ((seconds (measure-seconds (lambda ()
                                    (repeat-times pair-count (lambda (_) (spawn-link run-pair)))
                                    (repeat-times pair-count (lambda (_) (recv ('done #t))))))))
    `((message_count ,(* pair-count count))
      (messages_per_second ,(/ (* pair-count count) seconds)))))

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
    ("round_trip" . ,measure-round-trip)
    ("remote_spawn" . ,measure-remote-spawn)))

(let ((run-benchmark (cdr (assoc (cadr (command-line)) benchmarks)))
      (remote (cadr (nodes)))
      (client (self)))
  (spawn-link (car (nodes)) (lambda () (send client (run-benchmark remote))))
  (for-each (lambda (result) (display (apply format "~a ~a~%" result))) (recv)))

;; Process benchmarks on one node. Each checks its answer and prints lines of "NAME VALUE UNIT".
;; Usage: alate run --threads N bench/local/messaging.scm -- BENCHMARK

(load "common.scm")

(define (read-resident-bytes) (get-statistic 'resident-bytes (current-node)))

;; Memory is read after a message has passed through every process, so each has run and is idle.
(define (measure-idle-processes count)
  (let* ((initial-bytes (read-resident-bytes))
         (first (spawn-chain count (self))))
    (send first 0)
    (check-answer (recv) count)
    (print-result "spawn_idle_rss" (/ (- (read-resident-bytes) initial-bytes) count)
                  "bytes/process")))

(define (measure-spawn-exit batch-count)
  (let ((parent (self)))
    (define (run-batch _)
      (repeat-times 100 (lambda (index) (spawn (lambda () (send parent (+ index 1))))))
      (check-answer (sum-messages 100) 5050))
    (measure-rate "spawn_exit" (* 100 batch-count) "processes/s"
                  (lambda () (repeat-times batch-count run-batch)))))

(define (send-pings peer count)
  (unless (= count 0)
    (send peer (list (self) count))
    (recv (value (check-answer value count) (send-pings peer (- count 1))))))

(define (measure-pairs name pair-count round-trip-count)
  (let ((parent (self)))
    (define (run-pair)
      (send-pings (spawn-link echo-messages) round-trip-count)
      (send parent 1))
    (measure-rate name (* 2 pair-count round-trip-count) "messages/s"
                  (lambda ()
                    (repeat-times pair-count (lambda (_) (spawn-link run-pair)))
                    (check-answer (sum-messages pair-count) pair-count)))))

(define (measure-ring cycle-count)
  (let ((first (spawn-chain 999 (self))))
    (define (run-cycle _ hop-count)
      (send first (+ hop-count 1))
      (recv))
    (measure-rate "ring" (* 1000 cycle-count) "messages/s"
                  (lambda ()
                    (check-answer (fold run-cycle 0 (iota cycle-count)) (* 1000 cycle-count))))))

(define (measure-fan-in)
  (let ((receiver (self)))
    (define (send-integers) (repeat-times 5000 (lambda (index) (send receiver index))))
    (measure-rate "fan_in" 5000000 "messages/s"
                  (lambda ()
                    (repeat-times 1000 (lambda (_) (spawn-link send-integers)))
                    (check-answer (sum-messages 5000000) (* 1000 4999 2500))))))

(define (serve-calls)
  (recv (('call from request) (reply from request) (serve-calls))))

(define (measure-calls name queued-count call-count)
  (let ((server (spawn-link serve-calls)))
    (define (call-server index) (check-answer (call server index) index))
    (repeat-times queued-count (lambda (index) (send (self) index)))
    (measure-rate name call-count "calls/s" (lambda () (repeat-times call-count call-server)))))

;; The rate at which processes start, arm a timer and exit, with `count` timers armed at the peak.
(define (measure-timers name count)
  (define (spawn-waiter index next)
    (spawn (lambda () (recv (hops (send next (+ hops 1))) (after (+ 600 (* index 0.001)) #f)))))
  (measure-rate name count "timers/s"
                (lambda ()
                  (send (fold spawn-waiter (self) (iota count)) 0)
                  (check-answer (recv) count))))

(match (cdr (command-line))
  (("spawn_idle") (measure-idle-processes 2000000))
  (("spawn_exit") (measure-spawn-exit 50000))
  (("ping_pong") (measure-pairs "ping_pong" 1 5000000))
  (("pairs8") (measure-pairs "pairs8" 8 2500000))
  (("pairs1000") (measure-pairs "pairs1000" 1000 20000))
  (("ring") (measure-ring 10000))
  (("fan_in") (measure-fan-in))
  (("call") (measure-calls "call" 0 2000000) (measure-calls "call_queued" 1000000 2000000))
  (("timers") (measure-timers "timers_200k" 200000) (measure-timers "timers_2m" 2000000)))

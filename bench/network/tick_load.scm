;; Diffuse message load on every server of a cluster:
;;   alate run --connect HOST:PORT bench/network/tick_load.scm -- PROCESSES MESSAGES_PER_SECOND SECONDS
;;
;; Each node has one feeder, which sends ticks on a fixed schedule to randomly chosen processes
;; on all nodes. Each process echoes its ticks, and the rate counts ticks and echoes. Both sides
;; check sequence numbers, so any loss, duplicate, reordering or node-down report fails the run.
;; A round trip is timed from the tick's scheduled time. Prints one line of JSON.

(load "../measurement.scm")

(define-values (process-count message-rate duration)
  (apply values (map string->number (cdr (command-line)))))
(define warm-up-duration 2)
(define payload-size 100)

;; Latency histograms have logarithmic buckets from 1 microsecond, each 2% wide.
(define buckets-per-e-fold 50)
(define (make-histogram) (make-vector 1000 0))

(define (increment-element! counts index)
  (let ((count (+ (vector-ref counts index) 1)))
    (vector-set! counts index count)
    count))

(define (record-latency! histogram seconds)
  (increment-element! histogram
                      (exact (ceiling (* buckets-per-e-fold (log (max 1.0 (* seconds 1e6))))))))

(define (get-percentile-ms histogram fraction)
  (let loop ((index 0) (remaining (* fraction (vector-fold + 0 histogram))))
    (if (<= remaining (vector-ref histogram index))
        (/ (round (exp (/ index buckets-per-e-fold 1.0))) 1000)
        (loop (+ index 1) (- remaining (vector-ref histogram index))))))

(define (check-sequence actual expected)
  (unless (= actual expected) (error "wrong sequence number" actual 'expected: expected)))

(define (echo-ticks feeder expected-sequence)
  (recv (('tick index sequence scheduled-time payload)
         (check-sequence sequence expected-sequence)
         (send feeder (list 'echo index sequence scheduled-time payload))))
  (echo-ticks feeder (+ expected-sequence 1)))

(define (spawn-receivers servers count)
  (let ((feeder (self)))
    (vector-unfold (lambda (index)
                     (spawn-link (vector-ref servers (modulo index (vector-length servers)))
                                 (lambda () (echo-ticks feeder 1))))
                   count)))

;; Sends `tick-rate` ticks per second, and returns the histogram once every echo has arrived.
(define (feed-receivers receivers tick-rate rng)
  (let* ((receiver-count (vector-length receivers))
         (sent-counts (make-vector receiver-count 0))
         (echo-counts (make-vector receiver-count 0))
         (histogram (make-histogram))
         (payload (make-bytevector payload-size 7))
         (tick-count (exact (round (* tick-rate (+ warm-up-duration duration)))))
         (start-time (get-seconds)))
    (let loop ((sent-count 0) (echo-count 0))
      (let* ((next-time (+ start-time (/ sent-count tick-rate)))
             (timeout (if (< sent-count tick-count) (- next-time (get-seconds)) 30.0)))
        (cond ((= echo-count tick-count) histogram)
              ((<= timeout 0.0)
               (let ((index (rng-integer! rng receiver-count)))
                 (send (vector-ref receivers index)
                       (list 'tick index (increment-element! sent-counts index) next-time payload)))
               (loop (+ sent-count 1) echo-count))
              (else
               (recv (('echo index sequence scheduled-time _)
                      (check-sequence sequence (increment-element! echo-counts index))
                      (when (> scheduled-time (+ start-time warm-up-duration))
                        (record-latency! histogram (- (get-seconds) scheduled-time)))
                      (loop sent-count (+ echo-count 1)))
                     (after timeout
                            (when (= sent-count tick-count)
                              (error "echoes are missing" (- tick-count echo-count)))
                            (loop sent-count echo-count)))))))))

(define (run-feeder coordinator servers index)
  (let* ((node-count (vector-length servers))
         (receivers (spawn-receivers servers (ceiling (/ process-count node-count)))))
    (send coordinator 'ready)
    (recv ('start #t))
    (let* ((initial-ticks (read-cpu-ticks))
           (histogram (feed-receivers receivers (/ message-rate 2.0 node-count) (make-rng 1 index))))
      (send coordinator (cons histogram (compute-busy-percent initial-ticks (read-cpu-ticks))))
      (recv))))

(let* ((servers (list->vector (nodes)))
       (coordinator (self))
       (feeders (map (lambda (index)
                       (spawn-link (vector-ref servers index)
                                   (lambda () (run-feeder coordinator servers index))))
                     (iota (vector-length servers)))))
  (for-each (lambda (_) (recv ('ready #t))) feeders)
  (sleep 1)
  (for-each (lambda (feeder) (send feeder 'start)) feeders)
  (let* ((results (map (lambda (_) (recv)) feeders))
         (histogram (apply vector-map + (map car results))))
    (display (format "{\"nodes\": ~a, \"processes\": ~a, \"messages_per_second\": ~a, "
                     (length feeders) process-count
                     (round (/ (* 2 (vector-fold + 0 histogram)) duration))))
    (for-each (lambda (name fraction)
                (display (format "\"~a_ms\": ~a, " name (get-percentile-ms histogram fraction))))
              '(p50 p99 p999 max) '(1/2 99/100 999/1000 1))
    (display (format "\"mean_busy_percent\": ~a, \"max_busy_percent\": ~a}~%"
                     (round (mean (map cdr results))) (apply max (map cdr results))))))

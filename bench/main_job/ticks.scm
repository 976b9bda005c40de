;; Live positions fed by ticks. Each server runs a feeder, whose positions are spread over all
;; servers, and a collector, which times the echo of every 61st tick.

(define echo-period 61)
(define histogram-bucket-count 400)

;; Bucket i counts the latencies from 1.05^(i-1) to 1.05^i microseconds.
(define (get-histogram-bucket seconds)
  (min (- histogram-bucket-count 1)
       (exact (ceiling (/ (log (max 1.0 (* seconds 1e6))) (log 1.05))))))

;; The first send after a possible loss sends nothing: it reports that loss.
(define (send-despite-loss pid message)
  (or (try-send pid message) (try-send pid message)))

;; A violation is a duplicate, a reordering, or a gap that the feeder was not told of.
(define (run-live-position)
  (let loop ((expected 0) (received-count 0) (violation-count 0) (value 0.0))
    (recv (('tick sequence loss-reported? quotes echo)
           (when echo (try-send (car echo) (cdr echo)))
           (loop (+ sequence 1)
                 (+ received-count 1)
                 (if (or (= sequence expected) (and loss-reported? (> sequence expected)))
                     violation-count
                     (+ violation-count 1))
                 (* 50.0 (+ (f64vector-ref quotes 0) (f64vector-ref quotes 1)))))
          (('stop collector)
           (send-despite-loss collector (list 'totals received-count violation-count))))))

;; Answers a call with (stopped-count received-count violation-count bucket-count ...), where the
;; buckets of the calm phase precede those of the failure phase.
(define (run-collector position-count)
  (let ((histogram (make-vector (* 2 histogram-bucket-count) 0)))
    (let loop ((totals '(0 0 0)) (caller #f))
      (define (send-report) (reply caller (append totals (vector->list histogram))))
      (if (and caller (= (car totals) position-count))
          (send-report)
          (recv (('echo phase scheduled-time send-time)
                 (let* ((latency (+ (- send-time scheduled-time)
                                    (* 0.5 (- (get-monotonic-seconds) send-time))))
                        (index (+ (* phase histogram-bucket-count) (get-histogram-bucket latency))))
                   (vector-set! histogram index (+ (vector-ref histogram index) 1))
                   (loop totals caller)))
                (('totals . counts) (loop (map + totals (cons 1 counts)) caller))
                (('call from 'report) (loop totals from))
                (after 10 (if caller (send-report) (loop totals caller))))))))

;; Sends `rate` ticks per second, round robin, in one burst per `interval`. Returns the number sent.
(define (feed-positions positions collector rate interval duration failure-start failure-end)
  (let* ((count (vector-length positions))
         (loss-reports (make-vector count #f))
         (quotes (make-f64vector 12 101.25))
         (start-time (+ (get-monotonic-seconds) (* interval (random-real)))))
    (define (send-tick number offset)
      (let* ((index (remainder number count))
             (echo (and (zero? (remainder number echo-period))
                        (list collector 'echo (if (< failure-start offset failure-end) 1 0)
                              (+ start-time offset) (get-monotonic-seconds))))
             (sent? (try-send (vector-ref positions index)
                              (list 'tick (quotient number count) (vector-ref loss-reports index)
                                    quotes echo))))
        (vector-set! loss-reports index (not sent?))
        sent?))
    (let loop ((burst 1) (number 0) (sent-count 0))
      (let ((offset (* burst interval)))
        (cond ((< number (* rate offset))
               (loop burst (+ number 1)
                     (if (send-tick number (- offset interval)) (+ sent-count 1) sent-count)))
              ((< offset duration)
               (sleep (max 0 (- (+ start-time offset) (get-monotonic-seconds))))
               (loop (+ burst 1) number sent-count))
              (else sent-count))))))

(define (shuffle-vector elements)
  (do ((result (vector-copy elements))
       (index 1 (+ index 1)))
      ((>= index (vector-length elements)) result)
    (let ((other-index (random-integer (+ index 1))))
      (vector-set! result index (vector-ref result other-index))
      (vector-set! result other-index (vector-ref elements index)))))

;; Position i is on the same server as position i + server-count.
(define (count-reachable-positions positions server-count)
  (define count (vector-length positions))
  (define (count-on-server index position)
    (guard (raised ((node-down-error? raised) 0))
      (send/ack position 'probe)
      (ceiling (/ (- count index) server-count))))
  (apply + (map-in-processes (lambda (entry) (apply count-on-server entry))
                             (list-tabulate (min count server-count)
                                            (lambda (index)
                                              (list index (vector-ref positions index)))))))

(define (run-feeder sorted-servers position-count)
  (let ((servers (if (eq? tick-order 'shuffled) (shuffle-vector sorted-servers) sorted-servers))
        (collector (spawn (lambda () (run-collector position-count))))
        (positions (make-vector position-count #f)))
    (do ((index 0 (+ index 1)))
        ((= index position-count))
      (vector-set! positions index
                   (spawn (vector-ref servers (remainder index (vector-length servers)))
                          run-live-position)))
    (recv (('call from 'ready) (reply from #t)))
    (let ((sent-count (recv (('start . settings)
                             (apply feed-positions positions collector settings)))))
      ;; The timeout keeps this recv from raising for ticks that were lost in a failure.
      (recv (('call from 'report)
             (let ((reachable-count (count-reachable-positions positions (vector-length servers))))
               (vector-for-each (lambda (position)
                                  (send-despite-loss position (list 'stop collector)))
                                positions)
               (reply from
                      (cons* position-count reachable-count sent-count (call collector 'report)))))
            (after 600 #f)))))

;; Starts the positions, and a process named tick-controller that keeps the feeders' pids.
(define (start-live-positions! position-count run-feeder)
  (let* ((servers (list->vector (nodes)))
         (count-per-feeder (ceiling (/ position-count (vector-length servers))))
         (feeders (map (lambda (node)
                         (spawn node (lambda () (run-feeder servers count-per-feeder))))
                       (nodes))))
    (for-each (lambda (feeder) (call feeder 'ready)) feeders)
    (register! 'tick-controller
               (spawn (lambda ()
                        (let loop ()
                          (recv (('call from 'feeders) (reply from feeders) (loop)))))))
    (list (* count-per-feeder (length feeders)))))

(define (get-feeders) (call (whereis 'tick-controller) 'feeders))

(define (start-ticks! rate . settings)
  (let ((feeders (get-feeders)))
    (for-each (lambda (feeder) (send feeder (cons* 'start (/ rate (length feeders)) settings)))
              feeders)
    '()))

;; Stops the positions and returns the sum of the feeders' reports. With `allows-loss?`, it omits
;; the feeders whose nodes are down.
(define (collect-tick-reports allows-loss?)
  (define (request-report feeder)
    (guard (raised ((and allows-loss? (node-down-error? raised)) #f))
      (call feeder 'report)))
  (apply map + (filter values (map-in-processes request-report (get-feeders)))))

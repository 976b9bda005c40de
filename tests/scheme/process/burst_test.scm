;; Consecutive sends to one process are batched. No program may be able to tell.
(load "tests/scheme/process/support.scm")

(define (send-burst pid count) (for-each (lambda (index) (send pid index)) (iota count)))

;; Every form of receive, and process-info, sees a burst at once.
(send-burst (self) 1000)
(check-equal (assq 'mailbox-length (process-info (self))) '(mailbox-length . 1000))
(check-equal (recv) 0)
(check-equal (recv (999 'last) (after 0 'missing)) 'last)
(send-burst (self) 10)
(check-equal (recv (500 'middle)) 'middle)
(check-equal (drain-mailbox) (append (iota 499 1) (iota 498 501) (iota 10)))

;; Messages of every size, calls and the final exit stay in order, while senders run in parallel
;; and the node collector frees symbols.
(define (make-payload index)
  (let ((symbol (string->symbol (number->string index))))
    (case (modulo index 97)
      ((0) (make-vector 100 symbol))
      ((1 2 3) (let ((shared (list symbol (f64vector 1.5 index)))) (vector shared shared)))
      (else symbol))))

(define (send-sequence sender-index count)
  (do ((index 0 (+ index 1))) ((= index count))
    (let ((message (list sender-index index (make-payload index))))
      (case (modulo index 1009)
        ((500) (call parent message))
        ((700) (send/ack parent message))
        ((701 702) (try-send parent message))
        (else (send parent message)))))
  (process-exit sender-index))

(let ((sender-count 12) (count 3000)
      (collector (spawn (lambda () (let loop () (collect-garbage) (sleep 0.002) (loop))))))
  (define received-counts (make-vector sender-count 0))
  (define (check-message sender-index index payload)
    (check-equal index (vector-ref received-counts sender-index))
    (check-equal payload (make-payload index))
    (vector-set! received-counts sender-index (+ index 1)))
  (for-each (lambda (index) (spawn-monitor (lambda () (send-sequence index count))))
            (iota sender-count))
  (let loop ((running-count sender-count))
    (unless (zero? running-count)
      (recv (('call from message) (apply check-message message) (reply from #t) (loop running-count))
            (('down _ _ sender-index)
             (check-equal (vector-ref received-counts sender-index) count)
             (loop (- running-count 1)))
            (message (apply check-message message) (loop running-count)))))
  (kill collector))

;; A burst arrives although its sender never blocks.
(let ((sender (spawn (lambda () (send-burst parent 20) (let loop () (loop))))))
  (check-equal (recv (19 'last)) 'last)
  (check-equal (drain-mailbox) (iota 19))
  (kill sender))

;; A message does not overtake a burst that caused it. The two senders pass a token, and poll for
;; it, so that each is still running when the other sends.
(define (relay-bursts peer last-index)
  (let poll ()
    (recv (first-index
           (for-each (lambda (index) (send parent index)) (iota 10 first-index))
           (when (< (+ first-index 10) last-index) (send peer (+ first-index 10)))
           (when (< (+ first-index 20) last-index) (poll)))
          (after 0 (poll)))))

(let* ((first (spawn-link (lambda () (relay-bursts (recv) 2000))))
       (second (spawn-link (lambda () (relay-bursts first 2000)))))
  (send first second)
  (send first 0)
  (for-each (lambda (index) (check-equal (recv) index)) (iota 2000)))

;; Messages for a receiver that exits during a burst do not reach the next user of its record.
(do ((round 0 (+ round 1))) ((= round 200))
  (let-values (((pid ref) (spawn-monitor (lambda () (process-exit (recv))))))
    (for-each (lambda (_) (send pid round)) (iota 2000))
    (check-equal (await-down ref) round)))

;; A killed process does not see the rest of a burst.
(do ((round 0 (+ round 1))) ((= round 50))
  (let-values (((pid ref) (spawn-monitor
                           (lambda ()
                             (let poll ()
                               (recv ('late (send parent 'survived)) (after 0 (poll))))))))
    (send-burst pid 10)
    (kill pid)
    (send pid 'late)
    (check-equal (await-down ref) 'killed)))
(check-equal (drain-mailbox) '())

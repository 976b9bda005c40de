;;; Rounds of small messages at full speed, which share frames and queue up in mailboxes. Recording
;;; each one would prevent both, so the receiver checks them and raises on a violation.

(define stream-sender-count 3)
(define stream-burst-size 500)

(define (make-stream-payload sequence)
  (case (remainder sequence 4)
    ((0) (list (string->symbol (format "stream-~a" (quotient sequence 100))) (* sequence 0.5)))
    ((1) (vector (number->string sequence) #\a))
    ((2) (make-f64vector (remainder sequence 20) (inexact sequence)))
    (else (make-list (remainder sequence 3) (list sequence)))))

;; Each message carries the number of losses that have been reported to its sender.
(define (send-stream actor receiver deadline)
  (define (send-burst sequence end report-count)
    (cond ((< sequence end)
           (send-burst (+ sequence 1) end
                       (if (try-send (handle-pid receiver)
                                     (list (self) sequence report-count
                                           (make-stream-payload sequence)))
                           report-count
                           (+ report-count 1))))
          ((< (current-second) deadline)
           (sleep (draw-duration actor (* 5 operation-interval)))
           (send-burst end (+ end stream-burst-size) report-count))))
  (send-burst 0 stream-burst-size 0))

;; Returns the number of messages received.
(define (receive-streams deadline)
  (define previous-by-sender (make-hash-table))
  (define (check-message! sender sequence report-count payload)
    (let ((previous (hash-table-ref/default previous-by-sender sender '(-1 . 0))))
      (cond ((<= sequence (car previous)) (error "duplicated or reordered" sequence previous))
            ((and (> sequence (+ (car previous) 1)) (= report-count (cdr previous)))
             (error "unreported gap" sequence previous))
            ((not (equal? payload (make-stream-payload sequence)))
             (error "wrong payload" sequence payload)))
      (hash-table-set! previous-by-sender sender (cons sequence report-count))))
  (let loop ((count 0))
    (recv (message (apply check-message! message) (loop (+ count 1)))
          (after 1 (if (< (current-second) deadline) (loop count) count)))))

(define (run-stream-round round)
  (let* ((deadline (draw-deadline round))
         (mobile? (zero? (draw-integer round 2)))
         (candidates (get-candidate-nodes mobile?))
         (receiver (spawn-actor round 'receiver (draw-element round candidates) mobile?
                                (lambda (actor)
                                  (record-operation! actor 'receive-streams (list 'until deadline)
                                                     (lambda () (receive-streams deadline)))))))
    (when receiver
      (let ((handles (cons receiver
                           (spawn-actors round 'sender stream-sender-count candidates mobile?
                                         (lambda (actor) (send-stream actor receiver deadline))))))
        (await-actors round (append handles
                              (if mobile? (spawn-migrators round handles deadline) '())))))))

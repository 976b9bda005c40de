;; Consecutive messages to a process on another node travel and wait together, still encoded.

(load "../check.scm")

(define-record-type price (make-price value) price? (value price-value))

;; Short, long, shared and false values alternate, so every encoder takes part in one burst.
(define (make-message index)
  (case (modulo index 50)
    ((7) #f)
    ((19) (make-string 200 #\x3bb))
    ((31) (iota 500 index))
    ((43) (let ((shared (list index))) (cons shared shared)))
    (else (list 'price index "literal" (make-price 1.5)))))

(define (send-messages receiver start end)
  (do ((index start (+ index 1))) ((= index end))
    (send receiver (make-message index))))

(define (check-message actual index)
  (define (remove-record message)
    (match message
      (('price index text record) (list index text (price-value record)))
      (other other)))
  (check-equal (remove-record actual) (remove-record (make-message index)))
  (when (= (modulo index 50) 43) (check-true (eq? (car actual) (cdr actual)))))

(define (spawn-receiver node count start-flag)
  (let ((parent (self)))
    (spawn-link node (lambda ()
                       (do () ((unbox start-flag)) (sleep 0.01))
                       (do ((index 0 (+ index 1))) ((= index count))
                         (check-message (recv) index))
                       (send parent 'done)))))

;; Waiting messages are counted singly, and migrate with their receiver.
(let* ((start-flag (box #f))
       (receiver (spawn-receiver (car (nodes)) 3000 start-flag)))
  (send-messages receiver 0 3000)
  (check-equal (cdr (assq 'mailbox-length (process-info receiver))) 3000)
  (migrate! receiver (cadr (nodes)))
  (set-box! start-flag #t)
  (check-equal (recv) 'done))

;; Bursts that bounce off migrating receivers keep their order, with one target or several.
(for-each
 (lambda (receiver-count run-length)
   (let* ((count 6000)
          (receivers (map (lambda (_) (spawn-receiver (car (nodes)) (+ count 1) (box #t)))
                          (iota receiver-count)))
          (send-to-all (lambda (start end)
                         (for-each (lambda (pid) (send-messages pid start end)) receivers)))
          (sender (spawn-link (cadr (nodes))
                              (lambda ()
                                (do ((start 0 (+ start run-length))) ((= start count))
                                  (send-to-all start (+ start run-length))
                                  (when (zero? (modulo start 100)) (sleep 0.0005)))
                                (recv)
                                (send-to-all count (+ count 1))))))
     (do ((index 1 (+ index 1))) ((= index 20))
       (for-each (lambda (pid) (migrate! pid (list-ref (nodes) (modulo index 3)))) receivers))
     (send sender 'finish)
     (for-each (lambda (_) (check-equal (recv) 'done)) receivers)))
 '(1 4)
 '(100 1))

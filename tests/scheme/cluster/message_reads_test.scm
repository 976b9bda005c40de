;; A message carries the reads of shared cells that its expression depends on, and no others. A store
;; by the receiver raises if another process has written the cell since.

(load "tests/scheme/cluster/support.scm")

(define total (box 0))
(define (get-total) (unbox total))

;; Returns the content after a store of the value that `receive-value` gets from `send-value`, or
;; `conflict`.
(define (run-update sender-node send-value receive-value is-contended?)
  (set-box! total 1)
  (run-on (get-server 0)
          (lambda ()
            (let ((receiver (self)))
              (spawn sender-node (lambda () (send-value receiver))))
            (let ((value (receive-value)))
              (when is-contended? (run-on (get-server 1) (lambda () (box-add! total 100) #t)))
              (guard (raised ((string-contains (error-object-message raised) "would be lost")
                              'conflict))
                (set-box! total (+ value 1))
                (unbox total))))))

(define (check-update send-value receive-value expected-contended)
  (for-each (lambda (node)
              (check-equal (run-update node send-value receive-value #f) 2)
              (check-equal (run-update node send-value receive-value #t) expected-contended))
            (list (get-server 0) (get-server 1))))

(define (receive-any) (recv))
(define (receive-number) (recv ((? number? value) value)))
(define (receive-after-migration) (sleep 0.02) (migrate! (get-server 1)) (recv))

(for-each
 (lambda (send-value)
   (for-each (lambda (receive-value) (check-update send-value receive-value 'conflict))
             (list receive-any receive-number receive-after-migration)))
 (list (lambda (receiver) (send receiver (unbox total)))
       (lambda (receiver) (try-send receiver (* 1 (get-total))))
       (lambda (receiver) (send/ack receiver (unbox (car (list total)))))
       (lambda (receiver)
         (let* ((old (unbox total)) (copy (* old 1)) (is-sent? (try-send receiver copy)))
           (list old copy is-sent?)))
       (lambda (receiver)
         (let ((old (get-total)))
           (for-each (lambda (target) (send target old)) (list receiver))))))

;; The request of a call, and a message within a burst.
(check-update (lambda (receiver) (call receiver (unbox total)))
              (lambda () (recv (('call from value) (reply from #t) value)))
              'conflict)
(check-update (lambda (receiver)
                (let ((old (unbox total)))
                  (do ((index 0 (+ index 1))) ((= index 100))
                    (if (= index 50) (send receiver old) (send receiver 'other)))))
              receive-number
              'conflict)

;; A message that does not depend on the read leaves the store a plain write.
(check-update (lambda (receiver) (get-total) (send receiver 1)) receive-any 2)
(check-update (lambda (receiver) (when (positive? (unbox total)) (send receiver 1))) receive-any 2)

;; An assigned variable, which was read before its first send.
(let* ((count 0)
       (old count)
       (parent (self))
       (writer (spawn (lambda ()
                        (let ((value (recv)))
                          (send parent (guard (raised (#t 'conflict)) (set! count (+ value 1)))))))))
  (run-on (get-server 0) (lambda () (set! count (+ count 100)) #t))
  (send writer old)
  (check-equal (recv) 'conflict)
  (check-equal count 100))

;; A second read by the sender hides neither a current read nor a stale one.
(define (add-100!) (run-on (get-server 1) (lambda () (box-add! total 100) #t)))
(check-update (lambda (receiver) (let ((old (get-total)) (new (get-total))) (send receiver old) new))
              receive-any
              'conflict)
(check-equal (run-update (get-server 0)
                         (lambda (receiver)
                           (let ((old (unbox total))) (add-100!) (get-total) (send receiver old)))
                         receive-any
                         #f)
             'conflict)

;; The log grows between the read and the end of the expression.
(define other-boxes (run-on (get-server 0) (lambda () (map box (iota 100)))))
(for-each (lambda (count)
            (check-update (lambda (receiver)
                            (send receiver (let ((old (get-total)))
                                             (for-each unbox (take other-boxes count))
                                             old)))
                          receive-any
                          'conflict))
          '(1 2 3 6 7 100))

;; The value in a branch that does not unbox it is no cell.
(for-each (lambda (value) (send (self) (if (box? value) (unbox value) value)))
          (list (bytevector 1 2 3) (box 4)))
(check-equal (list (recv) (recv)) (list (bytevector 1 2 3) 4))

;; The message is the first send of the cell.
(run-on (get-server 0)
        (lambda ()
          (let ((parent (self)))
            (spawn (lambda () (let ((count (box 1))) (send parent (cons count (unbox count))))))
            (match-let (((count . old) (recv)))
              (run-on (get-server 1) (lambda () (box-add! count 100) #t))
              (check-raises error-object? (set-box! count (+ old 1)))))))

;; A skipped message keeps its reads until it is accepted, through a collection and a migration.
(check-update (lambda (receiver) (send receiver (get-total)) (send receiver 'sent))
              (lambda () (recv ('sent #t)) (collect-garbage) (migrate! (get-server 1)) (recv))
              'conflict)
(check-update (lambda (receiver) (send receiver (get-total)) (send receiver 'sent))
              (lambda () (recv ('sent 1)))
              2)

(load "tests/scheme/process/support.scm")

(define (send-to-self . messages)
  (for-each (lambda (message) (send (self) message)) messages))

;; Selective receive keeps the order of the other messages.
(send-to-self 1 '(quote-update eurusd 1.5) 2 "text" 3)
(check-equal (recv (('quote-update _ price) price)) 1.5)
(check-equal (recv ((? number? number) (where (> number 2)) number)) 3)
(send-to-self 4)
(check-equal (recv ('absent 'matched) (after 0 'timeout)) 'timeout)
(check-equal (recv) 1)
(check-equal (drain-mailbox) '(2 "text" 4))

;; A guard may itself receive, and an error in a guard leaves the message in the mailbox.
(send-to-self 'first 'second 'third)
(check-equal (recv ('second (where (recv ('first #t))) 'accepted)) 'accepted)
(check-raises symbol? (recv (_ (where (raise 'guard-failed)) #f)))
(check-equal (drain-mailbox) '(third))

;; The receiver owns a copy.
(let ((original (vector 1 2)))
  (send-to-self original)
  (vector-set! (recv) 0 'changed)
  (check-equal original #(1 2)))

;; Messages neither extend a timeout nor shorten a sleep.
(let ((sender (spawn (lambda () (let loop () (send parent 'noise) (sleep 0.002) (loop)))))
      (start (current-jiffy)))
  (check-equal (recv ('absent #f) (after 1/20 'timeout)) 'timeout)
  (sleep 0.05)
  (check-true (>= (/ (- (current-jiffy) start) (jiffies-per-second)) 1/10))
  (kill sender)
  (await-down (monitor sender))
  (drain-mailbox))
(check-error-message (sleep 'long) "expected a number of seconds")

;; Each sender's messages arrive in order.
(let ((sender-count 20) (message-count 2000))
  (do ((sender 0 (+ sender 1))) ((= sender sender-count))
    (spawn (lambda ()
             (do ((index 0 (+ index 1))) ((= index message-count))
               (send parent (cons sender index))))))
  (let ((expected (make-vector sender-count 0)))
    (do ((count 0 (+ count 1))) ((= count (* sender-count message-count)))
      (recv ((sender . index)
             (check-equal index (vector-ref expected sender))
             (vector-set! expected sender (+ index 1)))))))

;; Every timer fires.
(do ((index 0 (+ index 1))) ((= index 2000))
  (spawn (lambda () (sleep (/ (modulo index 50) 1000)) (send parent index))))
(check-equal (sort (list-tabulate 2000 (lambda (_) (recv))) <) (iota 2000))

;; A child inherits parameter bindings.
(let ((setting (make-parameter 'default)))
  (parameterize ((setting 'inherited)) (spawn (lambda () (send parent (setting)))))
  (check-equal (recv) 'inherited))

;; A single clause accepts the oldest message only if its pattern is a variable or a wildcard.
(drain-mailbox)
(for-each (lambda (message) (send (self) message)) '(first second 7 "text" #\a #f () #(1 2) third))
(check-equal (recv (7 'number)) 'number)
(check-equal (recv ("text" 'string)) 'string)
(check-equal (recv (#\a 'character)) 'character)
(check-equal (recv (#f 'boolean)) 'boolean)
(check-equal (recv (() 'null)) 'null)
(check-equal (recv (#(element ...) element)) '(1 2))
(check-equal (recv (other (where (eq? other 'third)) other)) 'third)
(check-equal (recv (other (define copy (list other)) copy)) '(first))
(check-equal (recv (_ 'ignored)) 'ignored)
(check-equal (drain-mailbox) '())

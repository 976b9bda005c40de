;; A procedure that is called by name receives the reads behind the arguments that it stores or sends,
;; and no others.

(load "tests/scheme/cluster/support.scm")

(define (identity value) value)
(define (try-store thunk)
  (guard (raised ((string-contains (error-object-message raised) "would be lost") 'conflict))
    (thunk)
    'stored))

(define total 0)
(define previous 0)
(define (get-total) total)
(define (add-100!) (run-on (get-server 1) (lambda () (set! total (+ total 100)) (set! previous 0) #t)))
(define (add-one-to-total! value) (set-total! (+ value 1)))
(define (set-total! value) (set! total value))
(define (set-rounded-total! value)
  (when (negative? value) (error "value is negative" value))
  (let ((rounded (round value))) (get-total) (set! total rounded)))
(define (set-both! old new) (set! previous old) (set! total new))
(define (merge-total! value) (set! total (identity (max total value))))
(define (raise-total! value) (when (> value total) (set! total value)))

;; In each `form`, `old` is stale and `new` is current.
(define-syntax check-stores
  (syntax-rules ()
    ((_ (old new) (expected form) ...)
     (for-each
      (lambda (node)
        (check-equal
         (run-on node
                 (lambda ()
                   (let* ((old (get-total)) (new (begin (add-100!) (get-total))))
                     (list 'form
                           (guard (raised (#t (try-store (lambda () (raise raised)))))
                             form
                             'stored)))))
         '(form expected))
        ...)
      (list (current-node) (get-server 0))))))

(check-stores (old new)
  (conflict (set-total! (+ old 1)))
  (conflict (add-one-to-total! old))
  (conflict (set-rounded-total! old))
  (conflict (set-both! new old))
  (conflict (do ((sum old (+ sum index)) (index 0 (+ index 1))) ((= index 3) (set-total! sum))))
  (conflict (begin (migrate! (get-server 1)) (set-total! old)))
  (stored (set-total! (+ new 1)))
  (stored (add-one-to-total! new))
  (stored (set-both! old new))
  (stored (begin (set-total! new) (set-total! (+ new 1))))
  (stored (begin (guard (raised (#t #f)) (set-total! old)) (set-total! 5)))
  (stored (merge-total! old))
  (stored (raise-total! (+ old 1000))))

;; The first read precedes the first send of the cell.
(define (put! cell value) (set-box! cell value))
(define (update-new-box is-stale?)
  (let* ((cell (box 1)) (old (unbox cell)))
    (run-on (get-server 0) (lambda () (box-add! cell 100) #t))
    (let ((new (unbox cell)))
      (if is-stale? (put! cell (+ old 1)) (put! cell (+ new 1))))))
(check-equal (try-store (lambda () (update-new-box #t))) 'conflict)
(check-equal (try-store (lambda () (update-new-box #f))) 'stored)

;; A local setter, which another process calls.
(let ((count 0))
  (define (set-count! value) (set! count value))
  (define (update-count!)
    (let ((old count))
      (run-on (get-server 1) (lambda () (set-count! 100)))
      (identity count)
      (set-count! (+ old 1))))
  (check-equal (run-on (get-server 0) (lambda () (try-store update-count!))) 'conflict))

(define (forward-value receiver value) (send-value receiver (* value 1)))
(define (send-value receiver value) (send receiver value))
(define (broadcast-value receivers value) (for-each (lambda (receiver) (send receiver value)) receivers))
(define (send-second receiver first second) (send (self) first) (send receiver second))

(define (check-message expected send-to)
  (check-equal (run-on (get-server 0)
                       (lambda ()
                         (let ((receiver (self)))
                           (spawn (get-server 1) (lambda () (send-to receiver))))
                         (let ((value (recv)))
                           (add-100!)
                           (try-store (lambda () (set! total (+ value 1)))))))
               expected))

(check-message 'conflict (lambda (receiver) (send-value receiver total)))
(check-message 'conflict (lambda (receiver) (forward-value receiver (get-total))))
(check-message 'conflict
               (lambda (receiver) (let ((old (get-total))) (broadcast-value (list receiver) old))))
(check-message 'conflict
               (lambda (receiver)
                 (define (send-number value) (when (number? value) (send receiver value)))
                 (send-number 'none)
                 (send-number total)
                 #t))
(check-message 'stored (lambda (receiver) (send-second receiver total 1)))
(check-message 'stored (lambda (receiver) (send-value (self) total) (send-value receiver 1)))

;; The callee's send is the first of the cell.
(let* ((count 0) (old count))
  (send-value (self) (lambda () (set! count (+ old 1))))
  (let* ((store! (recv))
         (parent (self))
         (other-count 0)
         (other-old other-count)
         (writer (spawn (lambda () (let ((thunk (recv))) (recv) (send parent (try-store thunk)))))))
    (send-value writer (lambda () (set! other-count (+ other-old 1))))
    (set! other-count 100)
    (send writer 'start)
    (check-equal (list (try-store store!) (recv)) '(stored conflict))))

;; A task captures the parameter.
(define (store-in-task value)
  (await (async (lambda () (try-store (lambda () (set! total (+ value 1))))))))
(let ((old (get-total)))
  (check-equal (store-in-task old) 'stored)
  (check-equal (store-in-task old) 'conflict)
  (check-equal (store-in-task 5) 'stored))

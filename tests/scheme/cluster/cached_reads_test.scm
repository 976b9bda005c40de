;; A process that computes ahead with a cached content is rolled back if the content was outdated,
;; and nothing of the discarded work is observable.

(load "tests/scheme/cluster/support.scm")

(define server (get-server 0))
(define setting 0)
(define (sum-settings count)
  (do ((index 0 (+ index 1)) (sum 0 (+ sum setting))) ((= index count) sum)))

;; Calls (use state) on `server` with the result of (prepare), while that node has cached the
;; content -1 of `setting`, which is now 1. Returns the result of `use`.
(define (run-with-outdated-cache prepare use)
  (define parent (self))
  (set! setting -1)
  (let ((worker (spawn-link server
                            (lambda ()
                              (let ((state (prepare)))
                                (send parent (sum-settings 5000))
                                (recv ('continue (send parent (use state)))))))))
    (check-equal (receive-message) -5000)
    (set! setting 1)
    (send worker 'continue)
    (receive-message)))

;; The loop takes few requests, and an outdated cache causes a rollback.
(let ((request-count (get-statistic 'proxy-requests-served (current-node)))
      (rollback-count (get-statistic 'read-rollbacks server)))
  (do ((round 0 (+ round 1))) ((= round 10))
    (check-equal (run-with-outdated-cache list (lambda (_) (sum-settings 5000))) 5000))
  (check-true (< (get-statistic 'proxy-requests-served (current-node)) (+ request-count 5000)))
  (check-true (> (get-statistic 'read-rollbacks server) rollback-count)))

;; A rollback undoes every kind of private mutation, and keeps sharing and identity.
(define-record-type account (make-account balance) account? (balance get-balance set-balance!))
(define (make-private-state)
  (let ((key (list 'key)) (table (make-hash-table eq?)) (count 0))
    (hash-table-set! table key 0)
    (list key table (make-account 0) (make-f64vector 1 0.0) (make-string 1 #\a) (box 0) (make-rng 7)
          (lambda (amount) (set! count (+ count amount)) count))))
(define (mutate-private-state! state amount)
  (match-let (((key table account floats text cell generator add!) state))
    (hash-table-update! table key (lambda (old) (+ old amount)))
    (set-balance! account (+ (get-balance account) amount))
    (f64vector-set! floats 0 (+ (f64vector-ref floats 0) amount))
    (string-set! text 0 (integer->char (+ (char->integer (string-ref text 0)) amount)))
    (list (hash-table-ref table key) (get-balance account) (f64vector-ref floats 0) text
          (box-add! cell amount) (rng-integer! generator 1000000) (add! amount))))
(check-equal (run-with-outdated-cache make-private-state
                                      (lambda (state) (mutate-private-state! state setting)))
             (mutate-private-state! (make-private-state) 1))

;; So it does for a large structure that the process has received, and for a part of one.
(let ((large (make-vector 100000 0)))
  (define (add-setting! elements)
    (let ((amount setting))
      (vector-set! elements 5 (+ (vector-ref elements 5) amount))
      (vector-ref elements 5)))
  (check-equal (run-with-outdated-cache (lambda () large) add-setting!) 1)
  (check-equal (run-with-outdated-cache (lambda () (vector-set! large 5 10) large) add-setting!) 11))

;; Parameters, handlers, continuations and a deep stack are restored.
(let ((depth (make-parameter 0)))
  (define (recur count) (if (zero? count) (parameterize ((depth setting)) (depth)) (+ 1 (recur (- count 1)))))
  (check-equal (run-with-outdated-cache list (lambda (_) (list (recur 500) (depth)))) '(501 0))
  (check-equal (run-with-outdated-cache
                list
                (lambda (_) (call/cc (lambda (escape) (when (< setting 0) (escape 'stale)) 'current))))
               'current))

;; No effect, error, endless loop or large allocation of the discarded work is observable.
(let ((counter (box 0)) (port (open-output-string)) (table (make-weak-table)) (parent (self)))
  (for-each (lambda (misbehave)
              (check-equal (run-with-outdated-cache
                            list
                            (lambda (_) (when (< setting 0) (misbehave)) 'current))
                           'current))
            (list (lambda () (send parent 'stale))
                  (lambda () (box-add! counter 1))
                  (lambda () (set-box! counter 1))
                  (lambda () (box-update! counter (lambda (count) (+ count 1))))
                  (lambda () (box-update! counter (lambda (count) (+ (* count 2) 1))))
                  (lambda () (write 'stale port))
                  (lambda () (weak-table-set! table counter 'stale))
                  (lambda () (spawn (lambda () (box-add! counter 1))))
                  (lambda () (await (async (lambda () (box-add! counter 1)))))
                  (lambda () (recv))
                  (lambda () (process-exit 'stale))
                  (lambda () (car 'stale))
                  (lambda () (make-vector (expt 10 12)))
                  (lambda () (let spin () (spin)))
                  (lambda () (let grow ((elements '())) (grow (cons 0 elements))))))
  (check-equal (list (unbox counter) (get-output-string port) (weak-table-ref table counter #f))
               '(0 "" #f)))

;; Neither is the result or the error of a task that was placed before the write.
(for-each (lambda (finish)
            (set! setting -1)
            (let* ((parent (self))
                   (task (async server
                                (lambda ()
                                  (sum-settings 5000)
                                  (send parent (self))
                                  (recv ('continue (finish setting)))))))
              (let ((pid (receive-message)))
                (set! setting 1)
                (send pid 'continue))
              (check-equal (guard (raised (#t raised)) (await task)) 1)))
          (list values raise))

;; A rollback inside the guard of a `recv` keeps the examined messages.
(check-equal (run-with-outdated-cache
              (lambda () (for-each (lambda (number) (send (self) (list number))) '(-1 0 1 2)))
              (lambda (_)
                (let ((first (recv ((number) (where (= number setting)) number))))
                  (cons first (list-tabulate 3 (lambda (_) (recv ((number) number))))))))
             '(1 -1 0 2))

;; A process that is inspected and moved while it computes ahead counts each step once.
(let* ((parent (self))
       (worker (begin
                 (set! setting 1)
                 (spawn-link server
                             (lambda ()
                               (let ((steps (vector 0)))
                                 (let count-steps ((count 0))
                                   (cond ((= setting 1)
                                          (vector-set! steps 0 (+ (vector-ref steps 0) 1))
                                          (count-steps (+ count 1)))
                                         (else (send parent (- count (vector-ref steps 0))))))))))))
  (do ((index 0 (+ index 1))) ((= index 9))
    (sleep 0.005)
    (process-info worker)
    (migrate! worker (get-server (remainder index 3))))
  (set! setting 2)
  (check-equal (receive-message) 0))

;; A read of a cell before its first send still counts for a checked store after a rollback.
(check-true (run-with-outdated-cache
             (lambda () (box 0))
             (lambda (cell)
               (let* ((old (unbox cell)) (amount setting))
                 (await (async (lambda () (box-add! cell 1))))
                 (guard (raised ((error-object? raised)
                                 (and (string-contains (error-object-message raised) "would be lost") #t)))
                   (set-box! cell (+ old amount))
                   #f)))))

;; More cells than a process caches.
(let ((cells (list-tabulate 100 box)))
  (define (sum-cells) (fold (lambda (cell sum) (+ sum (unbox cell))) 0 cells))
  (check-equal (run-with-outdated-cache sum-cells (lambda (_) (+ setting (sum-cells) (sum-cells))))
               9901))

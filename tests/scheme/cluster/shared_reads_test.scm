;; The home serves or confirms every read of a shared cell, so no process observes a stale content.

(load "tests/scheme/cluster/support.scm")

(define rate 0)
(define (sum-rates count)
  (do ((index 0 (+ index 1)) (sum 0 (+ sum rate))) ((= index count) sum)))

;; Each map sees the write that precedes it, at any depth of nesting.
(do ((round 1 (+ round 1))) ((= round 30))
  (set! rate round)
  (check-equal (parallel-sum (lambda (count) (+ rate (parallel-sum sum-rates (list count count))))
                             '(50 10 1))
               (* round 125)))

;; A large content.
(let ((curve (make-vector 100000 1)))
  (do ((round 1 (+ round 1))) ((= round 4))
    (set! curve (make-vector 100000 round))
    (check-equal (parallel-sum (lambda (index) (vector-ref curve index)) (iota 10)) (* 10 round))))

;; The home serves or confirms each read that an interaction follows.
(let* ((home (get-server 0))
       (cell (run-on home (lambda () (box 1))))
       (old-count (get-statistic 'proxy-requests-served home)))
  (check-equal (do ((index 0 (+ index 1)) (sum 0 (+ sum (recv)))) ((= index 300) sum)
                 (send (self) (unbox cell)))
               300)
  (check-true (>= (get-statistic 'proxy-requests-served home) (+ old-count 300))))

;; A task sees a write once it has learned of it in any way.
(define (check-fresh-read prepare write-rate!)
  (set! rate 1)
  (check-equal (await (async (lambda ()
                               (let* ((state (prepare)) (before (sum-rates 50)))
                                 (write-rate! state)
                                 (list before (sum-rates 50))))))
               '(50 100)))
(check-fresh-read list (lambda (_) (set! rate 2)))
(check-fresh-read list (lambda (_) (await (async (lambda () (set! rate 2))))))
(check-fresh-read list (lambda (_) (run-on (get-server 0) (lambda () (set! rate 2)))))
(let ((is-written (box #f)))
  (check-fresh-read (lambda () (unbox is-written))
                    (lambda (_)
                      (async (lambda () (set! rate 2) (set-box! is-written #t)))
                      (let spin () (sum-rates 100) (unless (unbox is-written) (spin))))))

;; The writer stores `first` before `second`, so no reader sees `second` ahead.
(let* ((first 0) (second 0) (last-value 200)
       (readers (list-tabulate
                 4
                 (lambda (_)
                   (async (lambda ()
                            (let read-both ()
                              (let* ((later second) (earlier first))
                                (cond ((> later earlier) (list later earlier))
                                      ((= later last-value) 'ordered)
                                      (else (read-both)))))))))))
  (do ((value 1 (+ value 1))) ((> value last-value))
    (set! first value)
    (set! second value)
    (sleep 0.001))
  (check-equal (map await readers) (make-list 4 'ordered)))

;; A read that follows a reading of the clock is not older than that time.
(let* ((version 0)
       (reader (async (lambda ()
                        (let poll ((last-old-time 0))
                          (let ((time (current-second)))
                            (if (= version 0) (poll time) last-old-time)))))))
  (sleep 0.05)
  (set! version 1)
  (let ((write-time (current-second)))
    (check-true (<= (await reader) write-time))))

;; A store that depends on a repeated read is still checked.
(check-error-message (await (async (lambda ()
                                     (sum-rates 50)
                                     (let ((old (sum-rates 1)))
                                       (await (async (lambda () (set! rate 7))))
                                       (set! rate (+ old 1))))))
                     "would be lost")
(check-equal rate 7)

;; A task that finds a dataset sees the writes that preceded its put.
(let ((task (async (lambda ()
                     (sum-rates 300)
                     (guard (raised ((dataset-error? raised) 8))
                       (dataset-ref 'after-write)
                       rate)))))
  (set! rate 8)
  (dataset-put! 'after-write #t)
  (check-equal (await task) 8))

;; A numeric loop sees a write, and a dependent store is checked.
(define (sum-discounts get-rate count)
  (do ((index 0 (+ index 1)) (sum 0.0 (+ sum (exp (* -1e-6 index (get-rate)))))) ((= index count) sum)))
(do ((round 1 (+ round 1))) ((= round 6))
  (set! rate (* 0.5 round))
  (check-equal (parallel-map (lambda (count) (sum-discounts (lambda () rate) count)) '(300 300))
               (make-list 2 (sum-discounts (lambda () (* 0.5 round)) 300))))
(let ((task (async (lambda ()
                     (let repeat ()
                       (unless (= (sum-discounts (lambda () rate) 50) 50) (repeat)))
                     rate))))
  (sleep 0.05)
  (set! rate 0.0)
  (check-equal (await task) 0.0))
(check-error-message (await (async (lambda ()
                                     (let ((old (sum-discounts (lambda () rate) 300)))
                                       (await (async (lambda () (set! rate 7.0))))
                                       (set! rate old)))))
                     "would be lost")
(define (store-discounts! before-store)
  (do ((index 0 (+ index 1)) (sum 0.0 (+ sum (exp (* -1e-6 index rate)))))
      ((= index 256) (before-store) (set! rate sum))))
(do ((round 0 (+ round 1))) ((= round 30))
  (check-error-message (store-discounts! (lambda () (await (async (lambda () (set! rate 7.0))))))
                       "would be lost"))

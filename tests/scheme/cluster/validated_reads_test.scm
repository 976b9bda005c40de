;; Reads of a shared cell use the node's replica, but no process can observe a stale content.

(load "tests/scheme/cluster/support.scm")

(define rate 0)
(define (sum-rates count)
  (do ((index 0 (+ index 1)) (sum 0 (+ sum rate))) ((= index count) sum)))

;; Each map sees the write that precedes it, at any depth of nesting.
(do ((round 1 (+ round 1))) ((= round 30))
  (set! rate round)
  (check-equal (parallel-sum (lambda (count) (+ rate (parallel-sum sum-rates (list count count))))
                             '(5000 10 1))
               (* round 10025)))

;; A content that is too large to travel with the task.
(let ((curve (make-vector 100000 1)))
  (do ((round 1 (+ round 1))) ((= round 4))
    (set! curve (make-vector 100000 round))
    (check-equal (parallel-sum (lambda (index) (vector-ref curve index)) (iota 10)) (* 10 round))))

;; A task sees a write once it has learned of it in any way.
(define (check-fresh-read prepare write-rate!)
  (set! rate 1)
  (check-equal (await (async (lambda ()
                               (let* ((state (prepare)) (before (sum-rates 5000)))
                                 (write-rate! state)
                                 (list before (sum-rates 5000))))))
               '(5000 10000)))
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

;; A store that depends on a cached read is still checked.
(check-error-message (await (async (lambda ()
                                     (sum-rates 5000)
                                     (let ((old (sum-rates 1)))
                                       (await (async (lambda () (set! rate 7))))
                                       (set! rate (+ old 1))))))
                     "would be lost")
(check-equal rate 7)

;; A task that finds a dataset sees the writes that preceded its put.
(let ((task (async (lambda ()
                     (sum-rates 3000000)
                     (guard (raised ((dataset-error? raised) 8))
                       (dataset-ref 'after-write)
                       rate)))))
  (set! rate 8)
  (dataset-put! 'after-write #t)
  (check-equal (await task) 8))

;; Ordinary uses of a shared variable succeed, and races raise. Programs of both kinds can have the
;; same reads and writes, so no rule on versions alone passes this test.

(load "tests/scheme/check.scm")

(define total 0)
(define (get-total) total)
(define (set-total! value) (set! total value))
(define (log-total) (display (get-total) (open-output-string)))
(define (publish! price) (set! total price) #t)
(define (run-tasks) (parallel-map (lambda (size) (set! total (+ total size))) '(1 2 3)))
(define (run-process thunk) (spawn-monitor thunk) (recv (('down _ _ _) #t)))
(define (serve-thunks) (recv (('call from thunk) (reply from (thunk)) (serve-thunks))))
(define (add-in-server! server) (call server (lambda () (set! total (+ total 100)) #t)))

;; Each body runs in a new process, with a new `server`.
(define-syntax check-programs
  (syntax-rules ()
    ((_ expected server (name body ...) ...)
     (begin
       (check-equal
        (await (async (current-node)
                      (lambda ()
                        (let ((server (spawn serve-thunks)))
                          (set! total 0)
                          (guard (raised ((string-contains (error-object-message raised) "be lost")
                                          '(name conflict)))
                            body ...
                            '(name stored))))))
        '(name expected))
       ...))))

(check-programs stored server
  (getter-service
   (do ((round 0 (+ round 1))) ((= round 3))
     (set-total! (+ (call server get-total) 1))
     (run-process (lambda () (set! total (+ total 100))))))
  (log-then-increment (log-total) (add-in-server! server) (set! total (+ total 1)))
  (log-process-log-compute
   (log-total) (run-process (lambda () (set! total (+ total 1)))) (log-total)
   (set! total (length (nodes))))
  (log-process-reset (log-total) (run-process (lambda () (set! total (+ total 1)))) (set! total 0))
  (log-service-log-reset (log-total) (add-in-server! server) (log-total) (set! total 0))
  (log-tasks-log-compute (log-total) (run-tasks) (log-total) (set! total (length (nodes))))
  (log-tasks-reset (log-total) (run-tasks) (set! total 0))
  (poll-counter-await-reset
   (let ((tasks (map (lambda (delay) (async (lambda () (sleep delay) (set! total (+ total 1)))))
                     '(0.03 0.09))))
     (do () ((= total 2)) (sleep 0.01))
     (for-each await tasks))
   (set! total 0))
  (poll-counter-processes-reset
   (for-each (lambda (delay) (spawn (lambda () (sleep delay) (set! total (+ total 1)))))
             '(0.03 0.09))
   (do () ((= total 2)) (sleep 0.01))
   (set! total 0))
  (poll-flag-reset
   (do ((round 0 (+ round 1))) ((= round 2))
     (set! total #f)
     (spawn (lambda () (sleep 0.05) (set! total #t)))
     (do () (total) (sleep 0.01))))
  (publish (parallel-map publish! '(1 2 3)) (parallel-map publish! '(4 5 6)))
  (publish-beside-consumer
   (let ((second-server (spawn serve-thunks)))
     (do ((price 1 (+ price 1))) ((= price 4))
       (call server (lambda () (publish! price)))
       (call second-server (lambda () (publish! (+ price 10))))
       (log-total))))
  (publish-log-publish (parallel-map publish! '(1 2 3)) (log-total) (parallel-map publish! '(4 5 6)))
  (retry-loop
   (let retry ((count 0))
     (guard (raised ((< count 3) (retry (+ count 1))))
       (let ((old (get-total)))
         (when (= count 0) (add-in-server! server))
         (set-total! (+ old 1))))))
  (take-turns
   (do ((round 0 (+ round 1))) ((= round 3))
     (set-total! (+ (get-total) 1))
     (call server (lambda () (set-total! (+ (get-total) 1)) #t)))))

;; Each has the reads, writes and data flow of a lost update that is not detected; see
;; lost_update_through_untracked_paths.scm in tests/cases/cells.
(define (add-to-total! amount) (set! total (+ total amount)))
(define (raise-total! value) (set! total (max total value)))
(check-programs stored server
  (credit-bonus (let ((bonus total)) (add-in-server! server) (add-to-total! bonus)))
  (record-verified-bound (let ((old total)) (add-in-server! server) (raise-total! (+ old 1))))
  (release-after-delegate
   (let ((progress (box 0)))
     (when (box-cas! progress 0 1)
       (call server (lambda () (box-add! progress 100)))
       (set-box! progress 0))))
  (read-first-to-overwrite
   (let ((parent (self)))
     (spawn (lambda () (send parent (get-total))))
     (let ((value (recv)))
       (add-in-server! server)
       (log-total)
       (set! total (+ value 1))))))
(check-equal (let* ((count (box 0)) (old (unbox count)))
               (define (count-tasks)
                 (parallel-map (lambda (size) (box-add! count size)) '(1 2 3))
                 (unbox count))
               (set-box! count (* 2 (count-tasks)))
               (list old (unbox count)))
             '(0 12))

(check-programs conflict server
  (after-own-store
   (let ((old total)) (set! total 7) (add-in-server! server) (set! total (+ old 1))))
  (after-own-store-and-second-read
   (let ((old total)) (set! total 7) (add-in-server! server) (log-total) (set! total (+ old 1))))
  (captured-read
   (let ((old total)) (add-in-server! server) (await (async (lambda () (set! total (+ old 1)))))))
  (test-and-second-read (when (= total 0) (add-in-server! server) (log-total) (set! total 7)))
  (second-read (let ((old total)) (add-in-server! server) (log-total) (set! total (+ old 1))))
  (shared-logger
   (let ((read-count (box 0)))
     (parallel-map (lambda (index)
                     (let ((old total))
                       (box-add! read-count 1)
                       (do () ((= (unbox read-count) 2)) (sleep 0.01))
                       (call server list)
                       (set! total (+ old 1))
                       (call server list)))
                   '(0 1))))
  (unawaited-task
   (let* ((old total) (done? (box #f)))
     (async (lambda () (set! total (+ total 100)) (set-box! done? #t)))
     (do () ((unbox done?)) (sleep 0.01))
     (set! total (+ old 1))))
  ;; This one loses nothing, but the last read is all that a computed store is known to follow.
  (log-tasks-compute (log-total) (run-tasks) (set! total (length (nodes)))))

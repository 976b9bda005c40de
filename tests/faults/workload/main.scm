;;; One client of the fault test; see ../clients.py. It repeats rounds of each workload until the
;;; file `stop` appears in the history directory, and then runs a last round of each.

(define settings (read (open-input-string (cadr (command-line)))))
(define (get-setting key) (cadr (assq key settings)))

(define client-name (get-setting 'client-name))
(define run-id (get-setting 'run-id))
(define seed (get-setting 'seed))
(define history-directory (get-setting 'history-directory))
(define round-duration (get-setting 'round-duration))
(define operation-interval (get-setting 'operation-interval))
(define servers (nodes))
(define all-nodes (cons (current-node) servers))
(define (is-stopping?) (file-exists? (string-append history-directory "/stop")))

(include "recording.scm" "samples.scm" "messages.scm" "streams.scm" "objects.scm" "tasks.scm"
         "storage.scm" "cancellation.scm" "refusals.scm" "services.scm")

;; Each entry is (name concurrent-round-count run-round).
(define workloads
  `((messages 3 ,(lambda (round) (run-message-round round #f)))
    (migration 3 ,(lambda (round) (run-message-round round #t)))
    (streams 2 ,run-stream-round)
    (membership 1 ,run-membership-round)
    (groups 1 ,run-group-round)
    ,@(map (lambda (entry)
             (list (car entry) 1
                   (lambda (round)
                     (run-object-round round (cadr entry) 8 (* 4 operation-interval)))))
           object-constructors)
    (hot-cell 1 ,(lambda (round)
                   (run-object-round round make-counter-methods (get-setting 'hot-cell-processes)
                                     (/ round-duration 4))))
    (references 1 ,run-reference-round)
    (map 1 ,run-map-round)
    (effects 1 ,run-effect-round)
    (jobs 1 ,run-job-round)
    (long-jobs 1 ,run-long-job-round)
    (datasets 1 ,run-dataset-round)
    (dataset-jobs 1 ,run-dataset-job-round)
    (cancellation 1 ,run-cancellation-round)
    (refusals 1 ,run-refusal-round)
    (storage 1 ,run-storage-round)
    (services 1 ,run-service-round)
    (names 1 ,run-name-round)))

(define (await-exit pid) (recv (('down _ (? (lambda (other) (eqv? other pid))) _) #t)))

(define (spawn-monitored thunk)
  (let-values (((pid ref) (spawn-monitor thunk))) pid))

;; Each round has its own process, so that it gets no late message of an earlier round.
(define (repeat-rounds prefix run-round)
  (let loop ((index 0))
    (let ((final? (is-stopping?)))
      (await-exit (spawn-monitored
                   (lambda ()
                     (run-actor (format "~a.~a" prefix index) (list 'final final?) run-round))))
      (unless final?
        (sleep 0.1)
        (loop (+ index 1))))))

(define (start-workload name round-count run-round)
  (list-tabulate (* round-count (get-setting 'concurrency))
                 (lambda (index)
                   (spawn-monitored
                    (lambda ()
                      (repeat-rounds (format "~a/~a/~a" client-name name index) run-round))))))

(define (get-selected-workloads)
  (if (null? (get-setting 'workloads))
      workloads
      (map (lambda (name) (or (assq name workloads) (error "unknown workload" name)))
           (get-setting 'workloads))))

(run-actor client-name '()
           (lambda (actor)
             (write-string "ready\n")
             (flush-output-port)
             (for-each await-exit (append-map (lambda (workload) (apply start-workload workload))
                                              (get-selected-workloads)))))

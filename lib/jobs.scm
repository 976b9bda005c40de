;;; Jobs: tasks that outlive their client.

;; Starts `thunk` as the job `name` on a server and returns `name`, which can be used only once.
;; The job outlives this client, and its output goes to its log.
(define (job-submit name thunk)
  (%check-procedure 'job-submit thunk)
  (let ((seed (let ((base (%get-base-seed))) (and base (list base (format "~s" name))))))
    (let ((result (%submit-job
                   name
                   (lambda ()
                     (let ((log-port (%open-job-log)))
                       (parameterize ((current-output-port log-port) (current-error-port log-port))
                         (%call-job-thunk seed thunk))))
                   (%idempotent? thunk))))
      (%finish-submission result))))

;; `result` is the name of the submitted job, or the arguments of one whose cells must be checked.
(define (%finish-submission result)
  (match result
    (((? procedure? thunk) name . idempotent?)
     (%check-nested-cells "job-submit" thunk)
     (%submit-checked-job name thunk idempotent?))
    (name name)))

(define (%call-job-thunk seed thunk)
  (%attach-reads (%call-seeded seed thunk)))

;; Returns the finished group of a map of a job's main process. A checkpoint has the process as it
;; waits here. A resumption ends that wait, and the run gives the stored results to the next group.
(define (%run-job-map caller proc lists add-task! sum?)
  (let* ((position (%get-job-position))
         (group (%make-map-group caller proc lists add-task!)))
    (%begin-job-map! group)
    (%run-task-group! group sum?)
    (if (%end-job-map! position)
        (%run-job-map caller proc lists add-task! sum?)
        group)))

(define (%resume-job)
  (%open-job-log)
  (%restore-job-process (%make-task-group list #f #f)))

;; Submits the program in the file `path` as the job `name`, with `arguments` as the rest of its
;; command line. Its result is the value of its last form. The files that it includes, imports or
;; loads by a literal path go with it; any other relative path raises.
(define (job-submit-file name path . arguments)
  (let ((files (%bundle-source-files path)))
    (job-submit name
                (lambda ()
                  (%set-parameters! (cons (cons* '%command-line path arguments) (%get-parameters)))
                  (%run-program (%compile-file path #f files))))))

;; Returns the names of all jobs, finished ones included until they are dropped.
(define (jobs)
  (%read-names (%list-job-names)))

;; Waits for the job `name` and returns its result, or raises what it raised. After `timeout`
;; seconds it raises a timeout error and leaves the job running.
(define (job-result name #!optional timeout)
  (when (and timeout (not (real? timeout)))
    (error "job-result: expected a number of seconds as the timeout, but got" timeout))
  (let ((deadline (if timeout (+ (current-jiffy) (* timeout (jiffies-per-second))) +inf.0)))
    ;; The timeout does not cover the transfer of the result, so a finished job never times out.
    (let poll ()
      (cond ((%poll-job-result name (/ (inexact (- deadline (current-jiffy))) (jiffies-per-second)))
             => car)
            ((< (current-jiffy) deadline) (poll))
            (else (%raise-job-timeout name))))))

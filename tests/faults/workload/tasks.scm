;;; Rounds of tasks, jobs and datasets. The checkers compute the expected answers independently.

(define task-count 12)
;; Enough for each relay to add the results of several tasks.
(define wide-task-count 200)

;; Sleeps, so that faults and hedges find the task running. One task in 12 is a straggler.
(define (compute-answer input)
  (sleep (if (zero? (remainder input task-count)) 0.5 0.1))
  (remainder (* input input) 1009))

(define (draw-inputs actor) (iota task-count (draw-integer actor 100000)))

(define (print-and-compute label input)
  (write-string (format "~a ~a before\n" label input))
  (let ((answer (if (even? input)
                    (compute-answer input)
                    (await (async (lambda () (compute-answer input)))))))
    (write-string (format "~a ~a after\n" label input))
    answer))

(define (map-with-output label inputs)
  (parallel-map (lambda (input) (print-and-compute label input)) inputs))

;; Each task computes its input from an assigned variable, and contributes one key of the sum. So a
;; stale read, or a result that is lost or added twice, gives a wrong answer.
(define (record-sums! round)
  (let ((first-input #f))
    (define (compute-entry index)
      (alist->hash-table (list (cons index (compute-answer (+ first-input index))))))
    (for-each (lambda (inputs)
                (set! first-input (car inputs))
                (record-operation!
                 round 'sum (list 'inputs inputs)
                 (lambda ()
                   (hash-table-values (parallel-sum compute-entry (iota (length inputs)))))))
              (list (draw-inputs round) (iota wide-task-count (draw-integer round 100000))))))

(define (run-map-round round)
  (record-sums! round)
  (let ((inputs (draw-inputs round)))
    (record-operation! round 'map (list 'inputs inputs)
                       (lambda () (map-with-output (actor-name round) inputs)))))

;; Writing to the history file is itself an outside effect of the calling task.
(define (record-effect! owner input)
  (record-event! (make-actor (format "~a/effect-~a-~a" owner input (current-second)))
                 'effect 'owner owner 'input input))

(define (run-effect-round round)
  (let ((inputs (draw-inputs round))
        (owner (actor-name round))
        (cell (box '()))
        (port (open-output-string))
        (collector (self)))
    (define (run-task input)
      (compute-answer input)
      (case (remainder input 5)
        ((0) (set-box! cell (cons input (unbox cell))))
        ((1) (write-string (format "~a " input) port))
        ((2) (send/ack collector input))
        ((3) (await (async (lambda () (record-effect! owner input)))))
        (else (record-effect! owner input)))
      (compute-answer input))
    (record-operation! round 'effect-map (list 'inputs inputs)
                       (lambda () (parallel-map run-task inputs)))
    (let loop ()
      (recv (input (record-effect! owner input) (loop))
            (after 0.5 #t)))
    (for-each (lambda (input) (record-effect! owner input))
              (append (unbox cell) (read-all (open-input-string (get-output-string port)))))))

(define (run-job-round round)
  (let* ((inputs (draw-inputs round))
         (owner (actor-name round))
         (name (list run-id owner))
         (effects? (zero? (draw-integer round 3))))
    (define (run-job)
      (if effects?
          (parallel-map (lambda (input) (record-effect! owner input) (compute-answer input)) inputs)
          (map-with-output owner inputs)))
    (and (record-operation! round 'job-submit '() (lambda () (job-submit name run-job) #t))
         (record-operation! round (if effects? 'effect-job 'job) (list 'inputs inputs)
                            (lambda () (job-result name)))
         (not effects?)
         (record-operation! round 'job-log (list 'inputs inputs) (lambda () (job-log name))))))

(define (run-dataset-round round)
  (let ((name (list run-id (actor-name round)))
        (inputs (draw-inputs round)))
    (define (map-dataset)
      (dataset-map (lambda (value index) (compute-answer (list-ref (car value) index)))
                   (make-list task-count name) (iota task-count)))
    (when (record-operation! round 'dataset-put '()
                             (lambda ()
                               (dataset-put! name (list inputs (make-f64vector 20000 0.5)))
                               #t))
      (let ((holders (record-operation! round 'dataset-nodes '() (lambda () (dataset-nodes name)))))
        (repeat-until round (draw-deadline round) operation-interval
                      (lambda (index)
                        (record-operation! round 'dataset-map (list 'inputs inputs 'holders holders)
                                           map-dataset)))))))

;; Actors on several nodes put different values under each name at about the same time.
(define (run-name-round round)
  (let ((prefix (actor-name round))
        (deadline (draw-deadline round))
        (period (* 25 operation-interval)))
    (define (bind-next-name! actor)
      (let* ((slot (exact (ceiling (/ (current-second) period))))
             (name (format "~a/~a/~a" run-id prefix (- slot (draw-element actor '(0 0 1 10)))))
             (value (actor-name actor)))
        (sleep (max 0 (- (* slot period) (current-second))))
        (record-operation! actor 'name-put (list 'name name)
                           (lambda () (dataset-put! name value) value))
        (record-operation! actor 'name-read (list 'name name)
                           (lambda ()
                             (if (even? slot) (dataset-ref name) (with-dataset name values))))))
    (await-actors round (spawn-actors round 'writer 3 all-nodes #f
                                (lambda (actor)
                                  (repeat-until actor deadline 0
                                                (lambda (index) (bind-next-name! actor))))))))

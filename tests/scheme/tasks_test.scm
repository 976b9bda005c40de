;; Tasks, datasets, jobs and groups. cluster/tasks_test.scm runs the same checks with servers.
(load "tests/scheme/check.scm")

(define (catch-raised thunk) (guard (raised (#t raised)) (thunk) (error "nothing was raised")))

(define (message-contains? raised text)
  (string-contains (error-object-message raised) text))

(define (wait-until condition)
  (do ((count 0 (+ count 1))) ((condition))
    (check-true (< count 3000))
    (sleep 0.01)))

;;; async and await

(let ((task (async (lambda () (list 1 2)))))
  (set-car! (await task) 'changed)
  (check-equal (await task) '(1 2)))
(check-equal (map (lambda (node) (await (async node current-node))) (nodes)) (nodes))
(check-equal (catch-raised (lambda () (await (async (lambda () (raise 'problem)))))) 'problem)
(check-equal (call-with-values (lambda () (await (async (lambda () (values 1 2))))) list) '(1 2))
(check-raises node-down-error? (await (async 'unknown-node list)))
(check-error-message (async 5) "async: expected a procedure")
(check-error-message (await 5) "await: expected a task")

(let ((task (async (lambda () (sleep 0.3) 'late))))
  (check-raises timeout-error? (await task 0))
  (check-equal (await task) 'late))

(let ((setting (make-parameter 1)))
  (check-equal (parameterize ((setting 2)) (await (async (lambda () (setting))))) 2))

;; Cancellation reaches a task's children on every node and its nested tasks.
(let* ((parent (self))
       (report-and-wait (lambda () (send parent (self)) (recv)))
       (task (async (lambda ()
                      (for-each (lambda (node) (spawn node report-and-wait)) (nodes))
                      (await (async report-and-wait)))))
       (refs (list-tabulate (+ 1 (length (nodes))) (lambda (index) (monitor (recv))))))
  (task-cancel! task)
  (check-true (message-contains? (catch-raised (lambda () (await task))) "cancelled"))
  (for-each (lambda (ref) (check-equal (recv (('down _ _ reason) reason)) 'killed)) refs))

;; A process outlives the task that started it, and may then cause effects.
(let ((echo (await (async (lambda () (spawn (lambda () (send (recv) 'echo))))))))
  (send echo (self))
  (check-equal (recv) 'echo))

;;; parallel-map

(check-equal (parallel-map - '()) '())
(check-equal (parallel-map square (iota 2000)) (map square (iota 2000)))
(check-equal (parallel-map + '(1 2 3) '(10 20)) '(11 22))
(check-equal (parallel-map (lambda (count) (apply + (parallel-map square (iota count)))) '(2 3 4))
             '(1 5 14))
(check-true (lset= eq? (nodes) (parallel-map (let ((counter (box 0)))
                                               (lambda (index) (box-add! counter 1) (current-node)))
                                             (iota 3000))))
(check-equal (parallel-map (lambda (row) (vector-set! row 0 1) row) (list (vector 0))) '(#(1)))
(check-equal (length (delete-duplicates (parallel-map (lambda (index) (random-real)) (iota 50)))) 50)

(let ((raised (catch-raised (lambda ()
                              (parallel-map (lambda (index) (if (= index 7) (car index) (recv)))
                                            (iota 10))))))
  (check-equal (error-task-index raised) 7)
  (check-true (memq (error-node raised) (nodes))))

(let ((counter (box 0)))
  (parallel-map (lambda (outer) (parallel-map (lambda (inner) (box-add! counter 1)) (iota 10)))
                (iota 10))
  (check-equal (unbox counter) 100))

(let* ((totals (make-vector 3 0))
       (raised (catch-raised (lambda ()
                               (parallel-map (lambda (index) (vector-set! totals index 1)) '(0))))))
  (check-true (read-only-error? raised))
  (check-true (message-contains? raised "totals"))
  (vector-set! totals 0 'still-mutable-here))
(let ((rng (make-rng 1)))
  (check-raises read-only-error? (parallel-map (lambda (index) (rng-uniform! rng)) '(0))))

;;; Datasets

(dataset-put! '(equity 1) (vector 1 2 3))
(dataset-put! '(equity 1) (vector 1 2 3))
(dataset-put! "scalar" 42 (list (last (nodes))))
(check-equal (dataset-ref (list 'equity 1)) #(1 2 3))
(check-equal (length (dataset-nodes '(equity 1))) (min 2 (length (nodes))))
(check-equal (dataset-nodes "scalar") (list (last (nodes))))
(check-true (lset= equal? (datasets) '((equity 1) "scalar")))
(check-equal (with-dataset "scalar" (lambda (value) (cons value (current-node))))
             (cons 42 (last (nodes))))
(check-equal (dataset-map (lambda (value index offset) (+ offset (vector-ref value index)))
                          (make-list 3 '(equity 1)) '(2 1 0) '(10 20 30))
             '(13 22 31))
(check-equal (with-dataset "scalar" (lambda (value) (with-dataset '(equity 1) vector-length))) 3)
(check-equal (parallel-map dataset-ref (make-list 6 "scalar")) (make-list 6 42))

(check-raises read-only-error? (vector-set! (dataset-ref '(equity 1)) 0 0))
(check-raises read-only-error? (with-dataset '(equity 1) (lambda (value) (vector-fill! value 0))))
(check-raises dataset-error? (dataset-put! '(equity 1) (vector 4)))
(check-raises dataset-error? (dataset-put! 'cell (list (box 1))))
(check-raises dataset-error? (dataset-ref 'unknown))
(check-raises dataset-error? (with-dataset 'unknown list))
(check-error-message (dataset-put! (list car) 1) "expected a name")

(dataset-drop! '(equity 1))
(check-equal (datasets) '("scalar"))
(check-raises dataset-error? (dataset-ref '(equity 1)))
(check-raises dataset-error? (with-dataset '(equity 1) list))
(check-raises dataset-error? (dataset-put! '(equity 1) 'other))

(dataset-put! 'large (make-f64vector 1000000 0.5))
(check-equal (with-dataset 'large mean) 0.5)
(check-equal (f64vector-length (dataset-ref 'large)) 1000000)
(for-each (lambda (node)
            (check-true (with-dataset 'large
                          (lambda (value)
                            (let ((parent (self)))
                              (spawn node (lambda () (send parent (eq? value (dataset-ref 'large)))))
                              (recv))))))
          (nodes))

;;; Jobs

(define (get-job-field name field) (cdr (assq field (job-status name))))

(job-submit '(nightly 1) (lambda ()
                           (display "start ")
                           (apply + (parallel-map (lambda (n) (display ".") n) (iota 5)))))
(check-equal (job-result '(nightly 1)) 10)
(check-equal (job-result '(nightly 1) 0) 10)
(check-equal (job-log '(nightly 1)) "start .....")
(check-equal (map (lambda (field) (get-job-field '(nightly 1) field))
                  '(state tasks-completed tasks-total))
             '(done 5 5))
(check-error-message (job-submit '(nightly 1) list) "already exists")
(check-error-message (job-status 'unknown) "does not exist")

(job-submit 'failing (lambda () (raise 'problem)))
(check-equal (catch-raised (lambda () (job-result 'failing))) 'problem)
(check-equal (get-job-field 'failing 'state) 'failed)

(job-submit 'endless (lambda () (recv)))
(check-raises timeout-error? (job-result 'endless 0.05))
(job-cancel! 'endless)
(check-equal (get-job-field 'endless 'state) 'cancelled)
(check-error-message (job-result 'endless) "was cancelled")
(check-true (lset= equal? (jobs) '((nightly 1) failing endless)))

;;; Process groups

(let* ((parent (self))
       (members (map (lambda (node)
                       (spawn node (lambda ()
                                     (group-join! 'workers)
                                     (send parent 'joined)
                                     (migrate! (recv))
                                     (send parent 'moved)
                                     (recv))))
                     (nodes))))
  (for-each (lambda (member) (recv ('joined #t))) members)
  (group-join! 'workers)
  (check-true (lset= eq? (group-members 'workers) (cons parent members)))
  (group-leave! 'workers)
  (for-each (lambda (member) (send member (car (nodes))) (recv ('moved #t))) members)
  (sleep 0.1)
  (wait-until (lambda () (lset= eq? (group-members 'workers) members)))
  (for-each kill members)
  (wait-until (lambda () (null? (group-members 'workers)))))

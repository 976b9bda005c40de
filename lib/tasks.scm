;;; Tasks and datasets. Placement, reruns and claims are in src/cluster/tasks.

(define (%run-task)
  (let* ((proc (%get-task-procedure))
         (arguments (%get-task-arguments)))
    (apply proc arguments)))

;;; Reports the result of a task whose first process has migrated away.
(define (%await-migrated-task)
  (recv (('down _ pid reason) (%exit-like-process pid reason))))

;; Returns a procedure that behaves as `proc`. A task or job that is given this procedure is rerun
;; when its node fails, even if it has begun an outside effect.
(define (idempotent proc)
  (%check-procedure 'idempotent proc)
  ;; Equal code is shared, so the literal keeps this lambda distinct from any of a user.
  (lambda arguments
    (if proc (apply proc arguments) '%idempotent)))

;;; src/codec/segments/task_bindings.cpp makes closures of this lambda.
(define (%make-capture-root contents) (lambda () contents))

(define (%idempotent? proc)
  (%same-code? proc (idempotent list)))

(define (%make-checked-task-group caller proc node)
  (%check-procedure caller proc)
  (%make-task-group proc node (%idempotent? proc)))

;; (async [node] thunk)
;; Starts `thunk` as a task on `node`, by default a lightly loaded server, and returns the task.
;; What `thunk` captures is read-only.
(define async
  (case-lambda
    ((thunk) (async #f thunk))
    ((node thunk)
     (%wait-for-task-room)
     (let ((task (%make-checked-task-group 'async thunk node)))
       (%add-task! task '())
       (%start-task-group! task)
       task))))

;; Returns the result of `task`, or raises what it raised. After `timeout` seconds it raises a
;; timeout error and leaves the task running.
(define (await task #!optional timeout)
  (%call-at-task-home task timeout
                      (lambda (remaining-timeout proxy-marker)
                        (%await task timeout remaining-timeout proxy-marker))))

;; Kills `task` and the processes and tasks that it started, unless it has finished. `await` then
;; raises an error.
(define (task-cancel! task)
  (%call-at-task-home task #f (lambda (timeout proxy-marker) (%task-cancel! task proxy-marker))))

(define (%task-proxy-marker) #f)

;; `operation` returns its second argument if `task` is a proxy. A process at the home then repeats
;; it, with what remains of `timeout`.
(define (%call-at-task-home task timeout operation)
  (let ((result (operation timeout %task-proxy-marker)))
    (if (eq? result %task-proxy-marker)
        (match (%call-at-home task (%make-task-delegate task operation)
                              (and timeout (%make-deadline timeout)))
          ((reads 'returned value) (%import-reads! reads) value)
          ((reads 'raised object index) (%import-reads! reads) (%raise-for-task object index)))
        result)))

(define (%make-task-delegate task operation)
  (lambda (#!optional timeout)
    (let ((outcome (guard (object (#t (list 'raised object (error-task-index object))))
                     (list 'returned (operation timeout %task-proxy-marker)))))
      (cons (%export-reads) outcome))))

;; Returns a group with one task per position of `lists`, up to the end of the shortest.
;; (add-task! group elements) adds the task for the elements at one position.
(define (%make-map-group caller proc lists add-task!)
  (for-each (lambda (elements)
              (unless (list? elements) (%raise-argument-error caller "a list" elements))
              (%share-task-arguments! elements))
            lists)
  (let ((group (%make-checked-task-group caller proc #f)))
    (apply for-each (lambda elements (add-task! group elements)) lists)
    group))

(define (%sum-tasks caller proc lists add-task!)
  (let ((group (%make-map-group caller proc lists add-task!)))
    (%run-task-group! group #t)
    (%complete-sum (%take-task-sum! group))))

(define (%map-tasks caller proc lists add-task!)
  (let* ((group (%make-map-group caller proc lists add-task!))
         (task-count (apply min (map length lists))))
    (%run-task-group! group #f)
    (%take-task-results! group task-count)))

(define (%take-task-results! group task-count)
  (do ((count task-count (- count 1))
       (results '() (cons (%take-last-task-result! group) results)))
      ((zero? count) results)))

;; As `%map-tasks` and `%sum-tasks`, but the main process of a job can be resumed in these.
(define (%run-map caller proc lists add-task!)
  (if (%get-job-position)
      (let ((group (%run-job-map caller proc lists add-task! #f)))
        (%take-task-results! group (apply min (map length lists))))
      (%map-tasks caller proc lists add-task!)))

(define (%run-sum caller proc lists add-task!)
  (if (%get-job-position)
      (%complete-sum (%take-task-sum! (%run-job-map caller proc lists add-task! #t)))
      (%sum-tasks caller proc lists add-task!)))

;; As `map`, with one task per position, spread over the servers by load. What `proc` captures is
;; read-only. The first error cancels the other tasks and is raised; see `error-task-index`.
(define (parallel-map proc elements . other-lists)
  (%run-map 'parallel-map proc (cons elements other-lists) %add-task!))

;; Returns `names` and `other-lists` as one list. Raises if a dataset would get no task.
(define (%check-dataset-lists caller names other-lists)
  (for-each (lambda (elements)
              (when (and (list? names) (list? elements) (< (length elements) (length names)))
                (error (format "~a: there are ~a names, but a list has only ~a elements"
                               caller (length names) (length elements)))))
            other-lists)
  (cons names other-lists))

;; As `parallel-map`, but each task runs on a holder of the dataset at its position in `names`, and
;; the dataset's value is the first argument of `proc`.
(define (dataset-map proc names . other-lists)
  (%run-map 'dataset-map proc (%check-dataset-lists 'dataset-map names other-lists) %add-dataset-task!))

;; As `parallel-map`, but returns the sum of the results: numbers; lists, vectors or f64vectors of
;; one length, by position; hash tables, by key; and nestings of those. Exact 0 is the identity of
;; every shape. A sum of floats is rounded once, so it does not depend on placement or timing.
(define (parallel-sum proc elements . other-lists)
  (%run-sum 'parallel-sum proc (cons elements other-lists) %add-task!))

;; As `dataset-map`, but adds the results as `parallel-sum` does.
(define (dataset-sum proc names . other-lists)
  (%run-sum 'dataset-sum proc (%check-dataset-lists 'dataset-sum names other-lists) %add-dataset-task!))

(define (%add-dataset-task! group elements)
  (%add-task! group (cdr elements) (car elements)))

;; Applies `proc` to the value of the dataset `name` on one of its holders, and returns the result.
(define (with-dataset name proc)
  (car (%run-map 'with-dataset proc (list (list name)) %add-dataset-task!)))

;; One port serves all names, because each port is work for the node's collector.
(define (%read-names texts)
  (let ((port (open-input-string (string-join texts " "))))
    (do ((rest texts (cdr rest))
         (names '() (cons (read port) names)))
        ((null? rest) (reverse names)))))

;; Returns the names of the datasets, in the order of their first put. With a list as `prefix`, only
;; the lists that begin with its elements; with a string, only the strings that begin with it.
(define datasets
  (case-lambda
    (() (datasets '()))
    ((prefix) (%read-names (%list-dataset-names prefix)))))

;; Returns -1, 0 or 1 by the order of `dataset-latest`, or #f if the names have no order.
(define (%compare-names left right)
  (define (compare less? left right) (cond ((less? left right) -1) ((less? right left) 1) (else 0)))
  (cond ((and (pair? left) (pair? right))
         (let ((order (%compare-names (car left) (car right))))
           (if (eqv? order 0) (%compare-names (cdr left) (cdr right)) order)))
        ((equal? left right) 0)
        ((and (null? left) (pair? right)) -1)
        ((and (pair? left) (null? right)) 1)
        ((and (real? left) (real? right) (not (nan? left)) (not (nan? right)))
         (compare < left right))
        ((and (string? left) (string? right)) (compare string<? left right))
        ((and (symbol? left) (symbol? right))
         (compare string<? (symbol->string left) (symbol->string right)))
        (else #f)))

;; Returns the greatest name in (datasets prefix). Lists are compared element by element, numbers by
;; value, and strings and symbols by their characters. Raises unless one name exceeds all others.
(define (dataset-latest prefix)
  (let ((names (datasets prefix)))
    (when (null? names) (%raise-dataset-error "dataset-latest: no name has the prefix" prefix))
    (let ((latest (reduce (lambda (name latest)
                            (if (eqv? (%compare-names name latest) 1) name latest))
                          #f names)))
      (for-each (lambda (name)
                  (unless (or (eq? name latest) (eqv? (%compare-names latest name) 1))
                    (%raise-dataset-error "dataset-latest: neither name is greater:" latest name)))
                names)
      latest)))

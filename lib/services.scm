;;; Services: durable tables of states. The protocol is in src/cluster/services.

;; Starts the service `name`, a symbol: a durable table in which each key starts in `initial-state`.
;; `(handler key state request)` returns the reply and the new state, and may only compute and read
;; datasets. Raises if `name` is in use.
(define (service-start! name initial-state handler)
  (%settle-service-sends)
  (%service-start! name initial-state handler))

;; Replaces the handler of the service `name`, for the requests that are sent from now on. The
;; states stay as they are.
(define (service-upgrade! name handler)
  (%settle-service-sends)
  (%service-upgrade! name handler))

;; Deletes the service `name` and its states. The name may be used again.
(define (service-drop! name)
  (%settle-service-sends)
  (%service-drop! name))

;; Returns the sorted names of the services.
(define (services)
  (%settle-service-sends)
  (%services))

;; As `service-call`, but discards the reply, and waits only while buffers are full.
(define (service-send name key request)
  (let ((status (%try-service-send name key request)))
    (unless (eq? status #t)
      (if status (%await-service-sends status) (%check-service name))
      (service-send name key request))))

;; Returns once this process's earlier sends to the service `name` are durable, or raises the first
;; error among them.
(define (service-flush name)
  (%check-service name)
  (%service-flush name))

;;; The first procedure of a process that applies the requests of a round; see HandlerRun.
(define (%apply-service-requests)
  (%prepare-service-handler)
  (let loop ()
    (let-values (((handler key state request) (%take-service-request)))
      (%complete-service-request! (handler key state request))
      (loop))))

;; Calls `(procedure key state)` for each key of the service `name`, where its state is, and adds
;; the results as `parallel-sum` does. `procedure` may only compute and read datasets.
(define (service-sum name procedure)
  (define (compute-term key state) (%pass-term (procedure key state)))
  (%check-service-sum procedure)
  (%sum-values
   (%read-shard-parts name
                      (lambda (blocks)
                        (%prepare-service-sum)
                        (%fold-state-blocks blocks #t (%make-sum-term '() '#())
                                            (lambda (keys states term)
                                              (%make-sum-term (list term)
                                                              (vector-map compute-term keys states)))))
                      (lambda (terms) (%make-sum-term terms '#())))))

;; Returns a (key . state) pair for each key of the service `name`, in any order.
(define (service->alist name)
  (define (add-pairs keys states pairs)
    (do ((index 0 (+ index 1))
         (pairs pairs (cons (cons (vector-ref keys index) (vector-ref states index)) pairs)))
        ((= index (vector-length keys)) pairs)))
  (fold (lambda (blocks pairs) (%fold-state-blocks blocks #f pairs add-pairs))
        '()
        (concatenate (%read-shard-parts name values values))))

(define (%fold-state-blocks blocks read-only? initial add-block)
  (let loop ((offset 0) (result initial))
    (if (= offset (bytevector-length blocks))
        result
        (let-values (((keys states next-offset) (%decode-state-block blocks offset read-only?)))
          (loop next-offset (add-block keys states result))))))

;;; Calls `read-blocks` in a task for each part of each shard, on its owner. Returns a list with the
;;; result of `combine` for each owner, which gets those of its parts. If an owner fails or a shard
;;; moves, all are read again, for up to 30 s.
(define (%map-shard-parts name read-blocks combine)
  (%settle-service-sends)
  (let retry ((deadline #f))
    (let ((parts-by-owner (%list-shard-parts name))
          (tasks (list '())))
      (define (start-task! owner-and-parts)
        (let ((task (async (car owner-and-parts)
                           (%make-owner-reader (cdr owner-and-parts) read-blocks combine))))
          (set-car! tasks (cons task (car tasks)))
          task))
      ;; The frames that `guard` saves outlive it, and a task in them would prevent a checkpoint.
      (define (take-tasks!) (let ((started (car tasks))) (set-car! tasks '()) started))
      (guard (raised (#t (for-each task-cancel! (take-tasks!))
                         (unless (and (node-down-error? raised)
                                      (not (dataset-error? raised))
                                      (or (not deadline) (< (current-jiffy) deadline)))
                           (raise raised))
                         (sleep 0.05)
                         (retry (or deadline (+ (current-jiffy) (* 30 (jiffies-per-second)))))))
        (let ((results (map await (map start-task! parts-by-owner))))
          (take-tasks!)
          results)))))

;;; As `%map-shard-parts`, whose tasks count as one child of the caller. So the random streams of
;;; its later children do not depend on the number of owners or retries.
(define (%read-shard-parts name read-blocks combine)
  (let* ((position (%get-child-position))
         (results (guard (raised (#t (%skip-child! position) (raise raised)))
                    (%map-shard-parts name read-blocks combine))))
    (%skip-child! position)
    results))

(define (%make-owner-reader shard-parts read-blocks combine)
  (define (read-part part) (read-blocks (%read-shard-part part)))
  (lambda ()
    (let ((parts (append-map %divide-shard-part shard-parts))
          (group (%make-checked-task-group 'service-sum read-part (current-node))))
      (for-each (lambda (part) (%add-task! group (list part))) parts)
      (%run-task-group! group #f)
      (combine (map (lambda (part) (%take-last-task-result! group)) parts)))))

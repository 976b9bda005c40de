;; A model test of identity in shared cells: stores, reads, updates, tasks, jobs and migrations
;; of daemons on every node, and of the client. Each cell holds a list of entries. An entry and its
;; payload have a label each, and the model says that two of them are `eq?` exactly if their labels
;; are equal. tests/integration/test_identity.py loads this file, and drains nodes between steps.

(define cell-count 4)
(define max-held-count 60)

(define-record-type entry (make-entry label payload-label payload) entry?
  (label entry-label) (payload-label entry-payload-label) (payload entry-payload))

;;; Payloads of one size are all `equal?`, so only their identity tells them apart.

(define (make-rows count) (vector-tabulate (lambda (index) (list 'row)) count))
(define (make-payload size) (if (eq? size 'numbers) (make-f64vector 1000 0.0) (make-rows size)))
(define payload-sizes '(1 1 3 200 numbers 3000))
;; The processes that receive one of these share a segment. The second is copied in several steps.
(define templates (list (make-rows 4000) (make-vector 140000 0)))

;;; What a worker does. `held` lists entries of earlier reads.

(define (check-identities entries)
  (define (check-bijection get-label get-object)
    (let ((objects (make-hash-table eqv?)) (labels (make-hash-table eq?)))
      (for-each
       (lambda (entry)
         (let ((label (get-label entry)) (object (get-object entry)))
           (unless (eq? object (hash-table-ref/default objects label object))
             (error "one label has two objects" label))
           (unless (eqv? label (hash-table-ref/default labels object label))
             (error "one object has two labels" label (hash-table-ref labels object)))
           (hash-table-set! objects label object)
           (hash-table-set! labels object label)))
       entries)))
  (check-bijection entry-label values)
  (check-bijection entry-payload-label entry-payload))

(define current-entry (make-parameter #f))

(define (push-entry! method node cell entry)
  (case method
    ((store) (set-box! cell (cons entry (unbox cell))))
    ((swap) (let ((old (box-swap! cell '()))) (box-swap! cell (cons entry old))))
    ((update) (box-update! cell (lambda (old) (cons entry old))))
    ((task) (await (async node (lambda () (push-captured! 'store cell entry)))))
    ((task-update) (await (async node (lambda () (push-captured! 'update cell entry)))))
    ((nested-task)
     (await (async (lambda () (await (async node (lambda () (push-captured! 'store cell entry))))))))
    ((parameter)
     (await (async (lambda ()
                     (parameterize ((current-entry entry))
                       (await (async node
                                     (lambda () (push-captured! 'store cell (current-entry))))))))))
    ((migrating-task)
     (await (async (lambda () (migrate! node) (push-captured! 'store cell entry)))))
    ;; A task that has stored nothing finds what another task of its map has stored.
    ((map)
     (let ((length-before (length (unbox cell))))
       (parallel-map (lambda (index)
                       (when (= index 0) (push-captured! 'store cell entry))
                       (do () ((> (length (unbox cell)) length-before)) (sleep 0.001))
                       (check-identities (cons entry (unbox cell))))
                     (iota 3))))))

;; What a task captures is the object that the cell then holds.
(define (push-captured! method cell entry)
  (push-entry! method #f cell entry)
  (check-identities (cons entry (unbox cell)))
  (box-update! cell (lambda (old) (check-identities (cons entry old)) old))
  #t)

;; Runs `action` on `entries` in a task, which captures them.
(define (run-captured method node entries action)
  (define (run-task entries) (await (async node (lambda () (action entries) #t))))
  (case method
    ((task) (run-task entries))
    ((nested-task) (await (async (lambda () (run-task entries)))))
    ((parameter)
     (parameterize ((current-entry entries)) (await (async (lambda () (run-task (current-entry)))))))
    ((migrating-task) (await (async (lambda () (migrate! node) (run-task entries)))))
    ;; The vector is large enough to be moved out of the heap.
    ((moved)
     (let ((slots (make-vector 140000 #f)))
       (vector-set! slots 0 entries)
       (await (async node (lambda () (action (vector-ref slots 0)) #t)))))
    ((map) (parallel-map (lambda (index) (action entries) #t) (iota 3)))
    ((job) (job-result (job-submit (format "~a" (make-ref)) (lambda () (action entries) #t))))))

;; As `run-captured`, but also in a job unless the home of `cell` is the client.
(define (compare-captured method node cell entries)
  (for-each (lambda (method)
              (run-captured method node entries
                            (lambda (captured) (check-identities (append captured (unbox cell))))))
            (if (memq (node-of cell) (nodes)) (list method 'job) (list method))))

(define (select-entry held index) (and (pair? held) (list-ref held (modulo index (length held)))))

;; Returns the labels that `operation` has added to `cell`, or removed from it.
(define (run-operation cell held operation)
  (match operation
    (('push-new method node label size)
     (push-entry! method node cell (make-entry label label (make-payload size)))
     (list label))
    (('push-receipt method node label receipt)
     (push-entry! method node cell (make-entry label label receipt))
     (list label))
    (('push-held method index)
     (let ((entry (select-entry held index)))
       (when entry (push-entry! method #f cell entry))
       (if entry (list (entry-label entry)) '())))
    (('push-held-payload method label index)
     (let ((entry (select-entry held index)))
       (when entry
         (push-entry! method #f cell
                      (make-entry label (entry-payload-label entry) (entry-payload entry))))
       (if entry (list label) '())))
    (('push-each labels)
     (for-each (lambda (label) (push-entry! 'update #f cell (make-entry label label (list 'row))))
               (reverse labels))
     labels)
    (('push-batch labels)
     (set-box! cell (append (map (lambda (label) (make-entry label label (make-rows 20))) labels)
                            (unbox cell)))
     labels)
    (('remove-held index)
     (let ((entry (select-entry held index)))
       (when entry (box-update! cell (lambda (old) (delete entry old eq?))))
       (if entry (list (entry-label entry)) '())))
    (('remove-captured method node index)
     (let ((entry (select-entry (unbox cell) index)))
       (when entry
         (run-captured method node (list entry)
                       (lambda (entries)
                         (box-update! cell (lambda (old) (delete (car entries) old eq?))))))
       (if entry (list (entry-label entry)) '())))
    (('compare-in-task method node)
     (for-each (lambda (entries) (compare-captured method node cell entries))
               (list held (unbox cell)))
     '())
    (('truncate count)
     (box-update! cell (lambda (old) (take old (min count (length old)))))
     '())
    (('compare-at-home)
     (box-update! cell (lambda (old) (check-identities (append held old)) old))
     '())
    (('migrate node) (migrate! node) '())
    (('collect) (collect-garbage) '())
    (('read) '())))

;; `kept-indexes` select the entries of the content to hold, or are #f to omit the read.
(define (serve-operations held)
  (recv
   (('call from 'make-cell) (reply from (box '())) (serve-operations held))
   (('call from (cell operation kept-indexes held-count))
    (serve-operations
     (guard (raised (#t (reply from (list 'failed raised)) held))
       (let* ((labels (run-operation cell held operation))
              (content (and kept-indexes (unbox cell)))
              (kept (filter-map (lambda (index) (select-entry content index))
                                (or kept-indexes '())))
              (entries (append kept held)))
         (check-identities (append (or content '()) held))
         (reply from (list labels (and content (map entry-label content))))
         (take entries (min held-count (length entries)))))))))

;;; The driver.

(define (make-model seed)
  (let* ((rng (make-rng seed))
         (daemons (map (lambda (node) (spawn-daemon node (lambda () (serve-operations '()))))
                       (nodes)))
         (workers (cons (spawn (lambda () (serve-operations '()))) daemons))
         (cells (list-tabulate cell-count
                               (lambda (index)
                                 (call (list-ref workers (modulo index (length workers)))
                                       'make-cell)))))
    (vector rng workers cells (make-vector cell-count '()) 0)))

(define (run-step! model usable-nodes)
  (match-let ((#(rng workers cells contents _) model))
    (define (draw count) (rng-integer! rng count))
    (define (choose elements) (list-ref elements (draw (length elements))))
    (define (make-labels count)
      (vector-set! model 4 (+ (vector-ref model 4) count))
      (iota count (- (vector-ref model 4) count)))
    (define (make-label) (car (make-labels 1)))
    (define (choose-method)
      (choose '(store swap update task task-update nested-task parameter migrating-task map)))
    (define (choose-capture) (choose '(task nested-task parameter migrating-task moved map)))
    (let* ((worker (choose workers))
           (cell-index (draw cell-count))
           (node (choose usable-nodes))
           (operation
            (case (draw 20)
              ((0 1) (list 'push-new (choose-method) node (make-label) (choose payload-sizes)))
              ((2 3) (list 'push-receipt (choose-method) node (make-label) (choose templates)))
              ((4 5) (list 'push-held (choose '(store swap update)) (draw 1000)))
              ((6) (list 'push-held-payload (choose '(store update)) (make-label) (draw 1000)))
              ((7) (list 'push-each (make-labels (draw 80))))
              ((8) (list 'push-batch (make-labels (choose '(5 50 600)))))
              ((9 10) (list 'remove-held (draw 1000)))
              ((11) (list 'truncate (choose '(0 3 40 200))))
              ((12) '(compare-at-home))
              ((13) (if (eq? worker (car workers)) '(read) (list 'migrate node)))
              ((14) '(collect))
              ((15 16) (list 'remove-captured (choose-capture) node (draw 1000)))
              ((17 18) (list 'compare-in-task (choose-capture) node))
              (else '(read))))
           (kept-indexes (and (> (draw 4) 0) (list 0 (draw 1000) (draw 1000))))
           (held-count (if (= (draw 12) 0) (draw 3) max-held-count))
           (old (vector-ref contents cell-index)))
      (match (call worker (list (list-ref cells cell-index) operation kept-indexes held-count))
        (('failed raised)
         (error "an operation failed" (take operation (min 2 (length operation)))
                (error-object-message raised) (error-object-irritants raised)))
        ((labels actual)
         (let ((expected (match operation
                           (((or 'remove-held 'remove-captured) . _)
                            (remove (lambda (label) (memv label labels)) old))
                           (('truncate count) (take old (min count (length old))))
                           (_ (append labels old)))))
           (vector-set! contents cell-index expected)
           (when (and actual (not (equal? actual expected)))
             (error "a content differs from the model" (car operation) (length actual)
                    (length expected)))))))))

;; `usable-nodes` are those that are not drained.
(define (run-steps! model step-count usable-nodes)
  (do ((step 0 (+ step 1))) ((= step step-count) 'passed) (run-step! model usable-nodes)))

;; Data that many tasks capture crosses to a node once, although their other variables differ.

(load "tests/scheme/cluster/support.scm")

(define (make-book) (list-tabulate 400 (lambda (index) (vector index (sqrt (+ index 0.5))))))
(define (count-sent-bytes)
  (apply + (map (lambda (node) (get-statistic 'bytes-sent node)) (cons (current-node) (nodes)))))

(define (check-sent-once run-tasks)
  (let ((start-count (count-sent-bytes)))
    (check-equal (run-tasks (make-book)) (iota 200))
    (check-true (< (- (count-sent-bytes) start-count) (* 200 1500)))))

(define (start-tasks book)
  (map await (map (lambda (index) (async (lambda () (vector-ref (list-ref book index) 0))))
                  (iota 200))))
(check-sent-once start-tasks)
(check-sent-once (lambda (book) (await (async (lambda () (start-tasks book))))))

;; Identity, sharing and cycles are preserved. A capture is read-only, and a result is mutable.
(let* ((book (make-book)) (equal-book (make-book)) (reversed (reverse book)) (position (car book))
       (holder (make-vector 500 #f)))
  (define (inspect-captures)
    (list (eq? book equal-book) (eq? (car book) position) (eq? (last reversed) position)
          (eq? (vector-ref holder 0) inspect-captures)))
  (vector-set! holder 0 inspect-captures)
  (check-equal (await (async inspect-captures)) '(#f #t #t #t))
  (check-error-message (await (async (lambda () (vector-set! (car book) 0 1)))) "the variable book")
  (check-error-message (await (async (lambda () (vector-set! (car equal-book) 0 1))))
                       "the variable equal-book")
  (let ((result (await (async (lambda () (cons book reversed))))))
    (vector-set! (caar result) 0 'changed)
    (check-equal (vector-ref (last (cdr result)) 0) 'changed)))

;; A dataset that has just been read is unknown as soon as it is dropped.
(do ((index 0 (+ index 1))) ((= index 5))
  (await (async (lambda ()
                  (let ((name (list 'recent index)))
                    (dataset-put! name (list index))
                    (check-equal (map dataset-ref (list name name name)) (make-list 3 (list index)))
                    (dataset-drop! name)
                    (check-raises dataset-error? (dataset-ref name)))))))

;; Arguments that share a structure still give each task, and the caller, a copy of its own.
(for-each
 (lambda (derive-book)
   (let* ((book (make-book))
          (books (append (make-list 30 book) (make-list 30 (derive-book book))))
          (results (parallel-map (lambda (argument)
                                   (let ((position (cadr (cdr argument))))
                                     (vector-set! position 0 (+ (vector-ref position 0) (car argument)))
                                     (cdr argument)))
                                 (map cons (iota 60) books))))
     (check-equal (map (lambda (book) (vector-ref (cadr book) 0)) books) (make-list 60 1))
     (vector-set! (car book) 0 'changed)
     (check-equal (vector-ref (caar books) 0) 'changed)
     (check-equal (map (lambda (result) (vector-ref (cadr result) 0)) results) (iota 60 1))
     (check-equal (map (lambda (result) (vector-ref (car result) 0)) results) (make-list 60 0))))
 (list (lambda (book) (make-book)) list-copy))

;; Each task of a loop of `async` sees the structures that it captures as they were at
;; its start, whether they are disjoint or overlap, and whenever the caller writes to them.
(for-each
 (lambda (seed derive-hedges)
   (let* ((rng (make-rng seed))
          (book (list->vector (make-book)))
          (hedges (derive-hedges book)))
     (define (inspect-captures index)
       (list (vector-ref (vector-ref book index) 0)
             (vector-ref (vector-ref hedges index) 0)
             (eq? (vector-ref book index) (vector-ref hedges index))))
     (define (start-task)
       (let ((index (rng-integer! rng 3)))
         (when (zero? (rng-integer! rng 25))
           (vector-set! (vector-ref (if (even? index) book hedges) index) 0 (list (rng-integer! rng 99))))
         (cons (async (lambda () (inspect-captures index))) (inspect-captures index))))
     (for-each (lambda (entry) (check-equal (await (car entry)) (cdr entry)))
               (list-tabulate 100 (lambda (_) (start-task))))
     (check-error-message (await (async (lambda () (vector-set! book 0 (vector-length hedges)))))
                          "the variable book")
     (check-error-message (await (async (lambda () (vector-set! hedges 0 (vector-length book)))))
                          "the variable hedges")))
 '(1 2)
 (list (lambda (book) (list->vector (make-book))) vector-copy))

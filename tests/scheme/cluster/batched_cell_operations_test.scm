;; Processes of one node apply seeded random operations to a remote box, so the node sends them in
;; batches. In the model, each pushed item has one pair, whichever read or swap returns it, and is
;; removed by exactly one swap.

(load "tests/scheme/cluster/support.scm")

(define process-count 6)
(define step-count 400)

;; Returns the number of pushes, of removed items, and of items that were found in a second pair.
(define (run-operations items seed)
  (let ((generator (make-rng seed)) (pairs (make-hash-table eqv?)) (counts (make-vector 3 0)))
    (define (add-count! index amount)
      (vector-set! counts index (+ (vector-ref counts index) amount)))
    (define (check-pairs! content)
      (do ((pair content (cdr pair))) ((null? pair))
        (unless (eq? pair (hash-table-ref/default pairs (car pair) pair)) (add-count! 2 1))
        (hash-table-set! pairs (car pair) pair)))
    (do ((step 0 (+ step 1))) ((= step step-count) counts)
      (let ((choice (rng-integer! generator 20)))
        (cond ((< choice 10)
               (set-box! items (cons (+ (* seed step-count) step) (unbox items)))
               (add-count! 0 1))
              ((< choice 19) (check-pairs! (unbox items)))
              (else (let ((removed (box-swap! items '())))
                      (check-pairs! removed)
                      (add-count! 1 (length removed)))))))))

(do ((round 0 (+ round 1))) ((= round 3))
  (let* ((items (await (async (get-server 0) (lambda () (box '())))))
         (counts (map (lambda (task) (vector->list (await task)))
                      (map (lambda (seed)
                             (async (get-server 1) (lambda () (run-operations items seed))))
                           (iota process-count (* round process-count))))))
    (match-let (((push-count removed-count mismatch-count) (apply map + counts)))
      (check-equal mismatch-count 0)
      (check-equal (+ removed-count (length (unbox items))) push-count))))

;; A literal inside a sent value becomes one mutable copy, whatever the size of that value.
(load "tests/scheme/cluster/support.scm")

(define missing '("missing"))

(define (make-column length) (make-vector length missing))
(define (is-missing? column) (eq? (vector-ref column 1) missing))

(define (check-columns node . columns)
  (do ((round 0 (+ round 1))) ((= round 4))
    (check-equal (run-on node
                         (lambda ()
                           (string-set! (car missing) 0 #\M)
                           (list (every is-missing? columns) (vector-ref (last columns) 0))))
                 '(#t ("Missing")))
    (check-true (await (async node (lambda () (every is-missing? columns)))))
    (let ((result (await (async node (lambda () columns)))))
      (set-car! (vector-ref (car result) 0) 'changed)
      (check-equal (vector-ref (last result) 1) '(changed)))
    (check-true (every is-missing? columns))
    (check-raises read-only-error? (set-car! (vector-ref (car columns) 0) 0))))

(for-each
 (lambda (node)
   (for-each (lambda (length)
               (let ((first-column (make-column length))
                     (second-column (make-column length))
                     (cell (freeze (box (make-column length)))))
                 (check-columns node first-column)
                 (check-columns node second-column)
                 (check-columns node first-column second-column)
                 (check-columns node (unbox cell))
                 (check-columns node (unbox cell) first-column)))
             '(2 20000 300000)))
 (list (current-node) (get-server 0)))

;; Two structures that share a literal, and were first sent separately, still cross only once more.
(let ((columns (list (make-column 300001) (make-column 300002))) (node (get-server 1)))
  (define (send-columns) (run-on node (lambda () (length columns))))
  (for-each (lambda (column) (run-on node (lambda () (vector-length column))))
            (append columns columns))
  (send-columns)
  (send-columns)
  (let ((initial-bytes (get-statistic 'bytes-received node)))
    (do ((round 0 (+ round 1))) ((= round 20)) (send-columns))
    (check-true (< (- (get-statistic 'bytes-received node) initial-bytes) 300000))))

;; A structure and a receipt of it stay distinct when they are sent together.
(let* ((column (make-column 300003))
       (route (list (current-node)))
       (copies (relay-value (list column (begin (send (self) column) (recv))) route)))
  (check-equal (apply eq? copies) #f))

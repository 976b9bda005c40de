;;; Many processes on every node use one captured cell. Every result is checked.
;;;
;;;   alate run --nodes 16 bench/hot_cell.scm -- [PROCESS-COUNT [OPERATIONS-PER-PROCESS]]
;;;
;;; The cell's home is the first node, which runs none of the processes. Its "p99 delay" is how late a
;;; process there wakes from a 1 ms sleep.

(load "measurement.scm")

(define (get-argument index default)
  (if (< index (length (command-line))) (string->number (list-ref (command-line) index)) default))

(define process-count (get-argument 1 20000))
(define loop-length (get-argument 2 500))
(define home (car (nodes)))

;; Runs `thunk` in `process-count` processes, and returns the sum of their results.
(define (sum-over-processes thunk)
  (let* ((users (cdr (nodes))) (client (self)))
    (for-each
     (lambda (node index)
       (let ((count (quotient (+ process-count index) (length users))))
         (spawn-link node
                     (lambda ()
                       (let ((parent (self)))
                         (do ((started 0 (+ started 1))) ((= started count))
                           (spawn-link (lambda () (send parent (thunk)))))
                         (send client (sum-messages count)))))))
     users (iota (length users)))
    (sum-messages (length users))))

(define (record-delays)
  (let loop ((delays '(0.0)))
    (let ((start (get-seconds)))
      (recv (('call from 'stop) (reply from (quantile delays 0.99)))
            (after 0.001 (loop (cons (- (get-seconds) start 0.001) delays)))))))

;; (get-expected count) is the sum of the results of `count` operations.
(define (measure-operation label initial repeat-count operation get-expected)
  (let* ((cell (await (async home (lambda () (box initial)))))
         (recorder (spawn-link home record-delays))
         (before (node-stats home))
         (start (get-seconds))
         (actual (sum-over-processes
                  (lambda ()
                    (do ((index 0 (+ index 1)) (sum 0 (+ sum (operation cell))))
                        ((= index repeat-count) (exact sum))))))
         (seconds (- (get-seconds) start))
         (after (node-stats home))
         (get-increase (lambda (key) (- (cdr (assq key after)) (cdr (assq key before)))))
         (count (* process-count repeat-count)))
    (unless (= actual (get-expected count))
      (error "wrong sum of results" label actual (get-expected count)))
    (display (format "~a ~9F operations/s ~8,1F per request ~5,2F home cores ~6,2F ms p99 delay~%"
                     (string-append label (make-string (- 18 (string-length label)) #\space))
                     (exact (round (/ count seconds)))
                     (/ count 1.0 (get-increase 'proxy-requests-served))
                     (/ (get-increase 'cpu-seconds) seconds)
                     (* 1000 (call recorder 'stop))))))

;; Each increment returns a different number from 1 to `count`.
(define (sum-positions count) (/ (* count (+ count 1)) 2))

(measure-operation "unbox, once" 1 1 unbox values)
(measure-operation "box-add!, once" 0 1 (lambda (cell) (box-add! cell 1)) sum-positions)
(measure-operation "unbox" 1 loop-length unbox values)
(measure-operation "box-add!" 0 loop-length (lambda (cell) (box-add! cell 1)) sum-positions)
(measure-operation "box-add!, floats" 0.0 loop-length (lambda (cell) (box-add! cell 1.0)) sum-positions)
(measure-operation "box-update!" 0 (ceiling (/ loop-length 50))
                   (lambda (cell) (box-update! cell (lambda (content) (+ (abs content) 1))))
                   sum-positions)

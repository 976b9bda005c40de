;; P2, VAL3: a captured promise that a task has forced has that value wherever the task sends it.
;; case: severity=1 nodes=3
(define (draw-number) (random-integer 1000000000000))
(define (check-equal description expected actual)
  (unless (equal? expected actual) (error "the promise has another value in" description)))

;; `read-value` forces promises in `data`.
(define (check-sends description data read-value)
  (match (await
          (async
           (lambda ()
             (let ((expected (read-value data))
                   (parent (self)))
               (check-equal (list description 'task) expected
                            (await (async (lambda () (read-value data)))))
               (check-equal (list description 'argument) (list expected)
                            (parallel-map read-value (list data)))
               (check-equal (list description 'thaw) expected (read-value (thaw data)))
               (check-equal (list description 'freeze) expected (read-value (freeze data)))
               (spawn (lambda () (send parent (list 'value (read-value data)))))
               (recv (('value actual) (check-equal (list description 'spawn) expected actual)))
               (cons expected data)))))
    ((expected . returned) (check-equal (list description 'result) expected (read-value returned)))))

(define (make-stream) (delay (cons (draw-number) (make-stream))))
(define (take-stream stream count)
  (if (zero? count) '() (cons (car (force stream)) (take-stream (cdr (force stream)) (- count 1)))))

(check-sends 'number (delay (draw-number)) force)
(check-sends 'chain (delay-force (delay (draw-number))) force)
(check-sends 'stream (make-stream) (lambda (stream) (take-stream stream 100)))
(check-sends 'box (delay (box (draw-number))) (lambda (promise) (unbox (force promise))))
(check-sends 'procedure
             (delay (let ((number (draw-number))) (lambda () number)))
             (lambda (promise) ((force promise))))
(check-sends 'large-value (delay (make-list 100000 (draw-number))) force)
(check-sends 'large-capture
             (list-tabulate 10000 (lambda (index) (delay (+ index (draw-number)))))
             (lambda (promises) (map force promises)))

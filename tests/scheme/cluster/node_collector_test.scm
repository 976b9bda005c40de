;; Processes pass new symbols, code, segments and cells around while every node collects without
;; pause. An object that was freed early would be reused, and fail its check.

(load "tests/scheme/check.scm")

(define round-count (if (null? (cdr (command-line))) 300 (string->number (cadr (command-line)))))

(define (make-name index) (string->symbol (number->string index)))

(define (make-sample index)
  (list (make-name index)
        (freeze (vector (make-name (+ index 1))))
        (box (list (make-name (+ index 2))))
        (eval `(lambda () '(,(make-name (+ index 3)))) (interaction-environment))))

(define (check-sample index sample)
  (match sample
    ((symbol frozen cell procedure)
     (check-equal (list symbol (vector-ref frozen 0) (car (unbox cell)) (car (procedure)))
                  (map make-name (iota 4 index))))))

(define (forward-messages next)
  (send next (recv))
  (forward-messages next))

(define (circulate-samples first-index)
  (let ((entry (fold (lambda (node next) (spawn node (lambda () (forward-messages next))))
                     (self)
                     (append (nodes) (list (current-node) (current-node)))))
        (indexes (iota round-count first-index 4)))
    (spawn-link (lambda () (for-each (lambda (index) (send entry (make-sample index))) indexes)))
    (for-each (lambda (index) (check-sample index (recv))) indexes)
    'done))

(for-each (lambda (node) (spawn node (lambda () (let loop () (collect-garbage) (loop))))) (nodes))

(let ((client (self)))
  (for-each (lambda (node first-index)
              (spawn-link node (lambda () (send client (circulate-samples first-index)))))
            (nodes)
            '(0 500 1000000))
  (check-equal (list (recv) (recv) (recv)) '(done done done)))

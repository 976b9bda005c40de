;; An object that a task both captures and inherits in a parameter binding is one object. The rest
;; of a binding is a private copy.

(load "tests/scheme/cluster/support.scm")

(define selection (make-parameter #f))

(define (check-book row-count run-thunk)
  (let* ((book (map (lambda (index) (vector index (box index))) (iota (min row-count 3))))
         (rows (map vector (iota row-count)))
         (inspect (lambda ()
                    (let ((selected (selection)))
                      (vector-set! selected 3 'written)
                      (list (list-index (lambda (row) (eq? row (vector-ref selected 0))) book)
                            (list-index (lambda (row) (eq? row (vector-ref selected 1))) rows)
                            (eq? (vector-ref selected 2) rows))))))
    (parameterize ((selection (vector (second book) (last rows) rows #f)))
      ;; A repeated capture moves into a segment.
      (do ((count 0 (+ count 1))) ((= count 3))
        (check-equal (list row-count (run-thunk inspect))
                     (list row-count (list 1 (- row-count 1) #t))))
      (check-equal (vector-ref (selection) 3) #f))))

(define (run-task thunk) (await (async (get-server 0) thunk)))
(define runners
  (list run-task
        (lambda (thunk) (first (parallel-map (lambda (_) (thunk)) (iota 4))))
        (lambda (thunk) (run-task (lambda () (await (async (get-server 1) thunk)))))))

(for-each (lambda (row-count)
            (for-each (lambda (run-thunk) (check-book row-count run-thunk)) runners)
            (run-task (lambda ()
                        (check-book row-count
                                    (lambda (thunk)
                                      (job-result (job-submit (list 'bindings (current-jiffy))
                                                              thunk)))))))
          '(2 300 5000 100000))

;; A box that only the binding reaches is shared as before.
(let ((row (list 1)) (counter (box 0)))
  (parameterize ((selection (list row counter)))
    (check-true (run-task (lambda () (box-add! (second (selection)) 1) (eq? (first (selection)) row))))
    (check-equal (unbox counter) 1)))

;; A process that escapes through a continuation of its own in a shared cell keeps its mutations.

(load "tests/scheme/cluster/support.scm")

;; Pushes `depth` nested continuations with `push!`, and escapes through the outermost.
(define (count-before-escape escapes push! depth)
  (let ((counts (vector 0 0)))
    (set-box! escapes '())
    (dynamic-wind
     (lambda () #f)
     (lambda ()
       (let nest ((remaining depth))
         (when (zero? remaining) ((last (unbox escapes)) #f))
         (call/cc (lambda (escape)
                    (push! escapes escape)
                    (vector-set! counts 0 (+ (vector-ref counts 0) 1))
                    (nest (- remaining 1))))))
     (lambda () (vector-set! counts 1 (+ (vector-ref counts 1) 1))))
    counts))

(define (push-atomically! cell value) (set-box! cell (cons value (unbox cell))))
(define (push-by-update! cell value) (box-update! cell (lambda (rest) (cons value rest))))

(define local-box (relay-value (box '()) (list (get-server 0))))
(define remote-box (run-on (get-server 0) (lambda () (box '()))))
(for-each (lambda (depth)
            (check-equal (list (count-before-escape local-box push-atomically! depth)
                               (count-before-escape local-box push-by-update! depth)
                               (count-before-escape remote-box push-atomically! depth))
                         (make-list 3 (vector depth 1))))
          '(1 2 10))

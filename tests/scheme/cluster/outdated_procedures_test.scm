;; A process reads the procedures in a shared cell with its current definitions, while running
;; processes keep theirs.

(load "tests/scheme/cluster/support.scm")

(define (get-rate) 1)
(define (compute-fee amount) (* amount (get-rate)))
(define limits (vector 7))
(define pricers #f)
(set! pricers (alist->hash-table `((fee . ,compute-fee)
                                   (double . ,(lambda (amount) (* 2 (compute-fee amount))))
                                   (limits . ,limits))))
(define (price-trade kind) ((hash-table-ref pricers kind) 10))
(define hooks (box '()))
(define nested (box (lambda () (map (lambda (hook) (hook)) (unbox hooks)))))
(define (compute-all) (list (price-trade 'fee) (price-trade 'double) ((unbox nested))))
(check-equal (await (async compute-all)) '(10 20 ()))
(set-box! hooks (cons (lambda () (get-rate)) (unbox hooks)))
(set-box! hooks (cons (lambda () 'constant) (unbox hooks)))

;; With no other process, later tasks get the new definition too.
(define (get-rate) 2)
(check-equal (compute-all) '(20 40 (constant 2)))
(check-equal (eq? pricers pricers) #t)
(check-equal (eq? (hash-table-ref pricers 'limits) limits) #t)
(check-raises read-only-error? (hash-table-set! pricers 'fee #f))
(check-equal (await (async compute-all)) '(20 40 (constant 2)))

(define (get-rate) 3)
(check-equal (parallel-map (lambda (cell) ((cadr (unbox cell)))) (list hooks)) '(3))
(let ((previous (unbox hooks))) (set-box! hooks (cdr previous)))
(check-equal (await (async compute-all)) '(30 60 (3)))

;; A task that is running keeps its definitions.
(define is-released (box #f))
(define task
  (async (lambda ()
           (let poll () (unless (unbox is-released) (sleep 0.01) (poll)))
           (compute-all))))
(define (get-rate) 4)
(check-equal (compute-all) '(40 80 (4)))
(check-raises error-object? (async compute-all))
(set-box! is-released #t)
(check-equal (await task) '(30 60 (3)))
(check-equal (await (async compute-all)) '(40 80 (4)))

;; So does a server, until the content is stored again.
(define server
  (spawn (get-server 0)
         (lambda () (let serve () (recv (('call from _) (reply from (compute-all)))) (serve)))))
(define (get-rate) 5)
(check-equal (list (compute-all) (call server 'get)) '((50 100 (5)) (40 80 (4))))
(for-each (lambda (send-value) (check-raises error-object? (send-value compute-all)))
          (list spawn async
                (lambda (value) (parallel-map procedure? (list value)))
                (lambda (value) (send server (freeze (list value))))
                (lambda (value) (call server value))))
(check-equal (run-on (get-server 1) (lambda () (compute-fee 1))) 5)
(set! pricers pricers)
(box-update! hooks values)
(check-equal (list (call server 'get) (run-on (get-server 1) compute-all))
             '((50 100 (5)) (50 100 (5))))

;; A result of `freeze` keeps its definitions, and a box on another node is read like a local one.
(define remote (run-on (get-server 1) (lambda () (box #f))))
(set-box! remote (list (freeze compute-fee) compute-fee))
(define (get-rate) 6)
(check-equal (map (lambda (procedure) (procedure 1)) (unbox remote)) '(5 6))

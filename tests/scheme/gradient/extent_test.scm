;; What a differentiated number cannot do, and what it becomes when `gradient` exits.

(include "../check.scm")
(include "differences.scm")

(define (check-gradient-works) (check-equal (compute-derivatives square 3.0) 6.0))

;; Checks that `expression` raises `text`, for a float and for an f64vector with a derivative.
(define-syntax check-refusal
  (syntax-rules ()
    ((_ variable text expression)
     (for-each (lambda (point)
                 (check-error-message (gradient (lambda (variable) expression 0.0) point) text))
               '(2.0 #f64(2.0))))))

(define shared-box (box 0.0))
(await (async (lambda () (unbox shared-box))))

(check-refusal x "exact: expected a number, and has no derivative rule" (exact x))
(check-refusal x "number->string" (number->string x))
(check-refusal x "quotient" (quotient x 1))
(check-refusal x "f32vector" (f32vector x))
(check-refusal x "hash" (hash x))
(check-refusal x "hash" (hash-table-set! (make-hash-table) (list 'key x) 1))
(check-error-message (gradient (lambda (x) (hash-table-set! (make-hash-table eqv?) x 1)) 2.0) "hash")
(check-error-message (gradient (lambda (x) (weak-table-set! (make-weak-table) x 1)) 2.0) "hash")
(check-refusal x "derivative" (write-csv (make-table `((price ,x))) (open-output-string)))
(check-refusal x "memoize" ((memoize values) x))
(check-refusal x "equal?" (equal? x 2.0))
(check-refusal x "equal?" (equal? (list x) (list x)))
(check-refusal x "equal?" (member (list 2.0) (list (list x))))
(check-error-message (gradient (lambda (x) (assoc 2.0 (list (cons x 1)))) 2.0) "equal?")
(check-refusal x "freeze" (freeze (vector x)))
(check-refusal x "serialize" (serialize x))
(check-refusal x "send" (send (self) x))
(check-refusal x "send" (send (self) (list 'value (vector x))))
(check-refusal x "spawn" (spawn (lambda () x)))
(check-refusal x "task" (parallel-map (lambda (index) x) '(1 2)))
(check-refusal x "task" (parallel-map values (list x x)))
(check-refusal x "task" (parameterize (((make-parameter 0) x)) (await (async (lambda () 1)))))
(check-refusal x "shared cell" (set-box! shared-box x))
(check-refusal x "shared cell" (box-update! shared-box (lambda (old) x)))
(check-refusal x "differentiated" (box-add! shared-box x))
(check-refusal x "send" (send (self) (box x)))
(check-refusal x "differentiated" (dataset-put! '(gradient-test) x))
(define cube-root (foreign-procedure "libm.so.6" "cbrt" '(double) 'double))
(check-refusal x "differentiated" (cube-root x))
(check-refusal x "sql" (sql "SELECT ?" '() (list x)))
(check-refusal x "nested gradient" (gradient square 1.0))
(check-equal (unbox shared-box) 0.0)

;; A refusal leaves the gradient intact, and tasks may compute its plain parts.
(check-gradient ((x 2.0))
  (begin (guard (error (#t #f)) (send (self) (list (vector x) x)) (recv))
         (* x x (parallel-sum inexact '(1 2 3)))))
(check-equal (compute-derivatives
              (lambda (x) (guard (error (#t (* 3 x))) (gradient square 1.0))) 2.0)
             3.0)

;;; Numbers that outlive the call.

(define-record-type holder (make-holder content) holder? (content get-content set-content!))
(define global #f)

;; Stores differentiated numbers into objects of each kind and age, and leaves by `leave`.
(define (check-survivors leave collect)
  (let ((record (make-holder #f)) (table (make-hash-table)) (work (make-f64vector 2 0.0))
        (large-work (make-f64vector 20000 0.0)) (large (make-vector 20000 #f)) (fresh #f))
    (check-gradient-works) ; Makes those objects old.
    (call/cc
     (lambda (escape)
       (guard (raised ((real? raised) (check-equal raised 2.0)))
         (gradient (lambda (point)
                     (let ((x (f64vector-ref point 0)))
                       (collect)
                       (set! global (* x 1e-300))
                       (set-content! record (list x point (lambda () x)))
                       (hash-table-set! table 'key (* x x))
                       (f64vector-set! work 1 x)
                       (f64vector-set! large-work 1 x)
                       (vector-set! large 1 x)
                       (set! fresh (list (make-vector 20000 x) (make-f64vector 20000 x)))
                       (leave x escape)))
                   (f64vector 2.0)))))
    (match-let (((x point get-x) (get-content record)))
      (check-equal (deserialize
                    (serialize (list global x point (get-x) (hash-table-ref table 'key) work
                                     (f64vector-ref large-work 1) (vector-ref large 1) fresh)))
                   (list 2e-300 2.0 #f64(2.0) 2.0 4.0 #f64(0.0 2.0) 2.0 2.0
                         (list (make-vector 20000 2.0) (make-f64vector 20000 2.0))))
      (check-equal (compute-derivatives (lambda (y) (* x y (f64vector-ref work 1))) 1.0) 4.0))))

(for-each (lambda (collect)
            (check-survivors (lambda (x escape) x) collect)
            (check-survivors (lambda (x escape) (escape x)) collect)
            (check-survivors (lambda (x escape) (raise x)) collect))
          (list (lambda () #f)
                (lambda () (do ((count 0 (+ count 1))) ((= count 40)) (set! global (iota 50000))))
                (lambda () (send (self) 'ping) (sleep 0.001) (recv))))

;;; Continuations and handlers.

(check-equal (with-exception-handler
              (lambda (x) (* x x))
              (lambda () (compute-derivatives (lambda (x) (* 2 (raise-continuable x))) 3.0)))
             12.0)

;; One that stays inside may run any number of times.
(check-gradient ((x 0.5))
  (let ((count 0) (again #f))
    (let ((y (call/cc (lambda (continuation) (set! again continuation) x))))
      (set! count (+ count 1))
      (if (< count 4) (again (* y x)) y))))

;; One that returns into a finished call finds plain numbers, and no derivatives.
(check-error-message
 (let ((resume #f))
   (gradient (lambda (x)
               (when (call/cc (lambda (continuation) (set! resume continuation) #f))
                 (check-equal (exact x) 2))
               x)
             2.0)
   (resume #t))
 "gradient: a continuation has re-entered")
(check-gradient-works)

;;; Processes.

;; An uncaught error has plain irritants, in a task and in an exit reason.
(check-equal (guard (raised (#t (error-object-irritants raised)))
               (await (async (lambda () (gradient (lambda (x) (error "failed" (* x x))) 3.0)))))
             '(9.0))
(check-equal (guard (raised (#t raised)) (parallel-map (lambda (x) (gradient raise x)) '(3.0))) 3.0)

(define (wait-for-exit-reason pid)
  (monitor pid)
  (send pid 'start)
  (last (recv)))

(check-equal (wait-for-exit-reason (spawn (lambda () (recv) (gradient raise 3.0)))) 3.0)
(let* ((parent (self))
       (pid (spawn (lambda ()
                     (gradient (lambda (x) (send parent 'started) (recv) (let loop () (* x x) (loop)))
                               1.0)))))
  (recv)
  (monitor pid)
  (kill pid)
  (check-equal (last (recv)) 'killed))

;; Gradients that wait, and so share a worker, have separate tapes.
(check-equal (parallel-map (lambda (scale)
                             (compute-derivatives
                              (lambda (x)
                                (fold (lambda (index sum) (sleep 0) (+ sum (* scale x x))) 0 (iota 50)))
                              1.0))
                           (iota 20))
             (map (lambda (scale) (* 100.0 scale)) (iota 20)))

;; The gradient of a book.
(check-equal (parallel-sum (lambda (quantity)
                             (call-with-values
                                 (lambda () (gradient (lambda (point) (* quantity (apply * point)))
                                                      '(2.0 3.0)))
                               list))
                           '(1 2 3))
             '(36.0 (18.0 12.0)))

;; A result that was stored for a box's earlier content must not give the derivative 0.
(let ((spot (box 2.0)) (get-spot (memoize unbox)))
  (get-spot spot)
  (check-equal (call-with-values (lambda () (gradient (lambda (x) (set-box! spot x) (get-spot spot)) 2.0)) list) '(2.0 1.0)))

;; A gradient uses no result from outside it, nor from an earlier gradient, and leaves none behind.
(let* ((curve (vector 2.0))
       (call-count 0)
       (get-rate (memoize (lambda () (set! call-count (+ call-count 1)) (vector-ref curve 0))))
       (square-rate (lambda (x) (vector-set! curve 0 x) (* (get-rate) (get-rate)))))
  (check-equal (get-rate) 2.0)
  (check-equal (call-with-values (lambda () (gradient square-rate 2.0)) list) '(4.0 4.0))
  (check-equal (call-with-values (lambda () (gradient square-rate 3.0)) list) '(9.0 6.0))
  (check-equal (list (get-rate) call-count) '(2.0 3)))

;; Work that spends long periods inside one built-in procedure or collection.

(define (make-shared-tree depth)
  (if (= depth 0) '(leaf) (let ((child (make-shared-tree (- depth 1)))) (list child child))))

(define (make-random-vector length)
  (let ((rng (make-rng 1)))
    (vector-map (lambda (_) (rng-uniform! rng)) (make-vector length))))

(define (make-nested-lists count) (list-tabulate count (lambda (index) (list index "text"))))

(define (write-to-string value)
  (let ((port (open-output-string)))
    (write value port)
    (get-output-string port)))

(define (run-forever) (run-forever))

;; Each entry prepares its data, and returns a thunk that does the long work once.
(define-syntax make-workloads
  (syntax-rules ()
    ((_ (name bindings expression) ...)
     (list (cons 'name (lambda () (let* bindings (lambda () expression)))) ...))))

(define workloads
  (make-workloads
   (none () (sleep 1))
   (loop () (run-forever))
   (processes ((pids (list-tabulate 200000 (lambda (_) (spawn (lambda () (recv) (run-forever)))))))
              (begin (for-each (lambda (pid) (send pid 'start)) pids) (recv)))
   (expt () (expt 3 10000000))
   (multiply ((factor (expt 3 5000000))) (* factor (+ factor 1)))
   (number-to-string ((number (expt 3 10000000))) (number->string number))
   (gcd ((left (expt 3 1300000)) (right (+ (expt 7 700000) 2))) (gcd left right))
   (integer-sqrt ((number (expt 3 10000001))) (exact-integer-sqrt number))
   (equal ((left (make-nested-lists 3000000)) (right (make-nested-lists 3000000)))
          (equal? left right))
   (hash ((key (make-string 50000000 #\x))) (string-hash key))
   (print ((value (make-nested-lists 1000000))) (write-to-string value))
   (print-exponential ((tree (make-shared-tree 60))) (write-to-string tree))
   (read ((text (write-to-string (make-nested-lists 500000)))) (read (open-input-string text)))
   (macro () (eval '(letrec-syntax ((grow (syntax-rules () ((_ x) (grow (x x)))))) (grow 1))
                   (interaction-environment)))
   (compile ((form `(lambda (x) ,@(list-tabulate 20000 (lambda (index) `(display (+ x ,index)))))))
            (eval form (interaction-environment)))
   (collect ((live (iota 20000000))) (begin (collect-garbage) live))
   (freeze ((value (make-nested-lists 1000000))) (thaw (freeze value)))
   (send () (begin (send (self) (make-nested-lists 1000000)) (recv)))
   (sort ((numbers (make-random-vector 5000000))) (sort numbers <))
   (read-csv ((text (apply string-append "a,b,c\n" (make-list 1000000 "1,2.5,text\n"))))
             (read-csv (open-input-string text)))
   (matrix-multiply ((matrix (make-vector 1000 (make-random-vector 1000))))
                    (matrix-multiply matrix matrix))
   (make-vector () (make-vector 50000000 0))
   (equal-shared ((left (make-list 1000000 (make-string 10000000 #\x)))
                  (right (make-list 1000000 (make-string 10000000 #\x))))
                 (equal? left right))
   (symbols () (list-tabulate 3000000 (lambda (index) (string->symbol (number->string index)))))
   (parallel-map ((numbers (iota 300000))) (parallel-map - numbers))
   (dataset-put ((value (make-nested-lists 1000000)))
                (let ((name (current-jiffy)))
                  (dataset-put! name (cons name value))
                  (dataset-drop! name)))
   (task-cancel () (let* ((parent (self))
                          (task (async (lambda ()
                                         (list-tabulate 200000 (lambda (_) (spawn (lambda () (recv)))))
                                         (send parent 'spawned)
                                         (recv)))))
                     (recv)
                     (task-cancel! task)))))

(define (call-on-server thunk) (await (async (car (nodes)) thunk)))

;; These run on the client, so the server's work starts in its network handlers.
(define remote-workloads
  (make-workloads
   (remote-send ((sink (spawn (car (nodes)) (lambda () (let repeat () (recv) (repeat))))))
                (send/ack sink (cons (current-jiffy) (make-nested-lists 1000000))))
   (remote-spawn () (let ((value (cons (current-jiffy) (make-nested-lists 1000000))))
                      (spawn-monitor (car (nodes)) (lambda () (length value)))
                      (recv)))
   (remote-task () (let ((value (cons (current-jiffy) (make-nested-lists 1000000))))
                     (call-on-server (lambda () (reverse value)))))
   (remote-migrate () (begin (spawn-monitor (lambda ()
                                              (let ((value (make-nested-lists 1000000)))
                                                (migrate! (car (nodes)))
                                                (length value))))
                             (recv)))
   (remote-store ((cell (call-on-server (lambda () (box 0)))))
                 (set-box! cell (cons (current-jiffy) (make-nested-lists 1000000))))
   (remote-multiply ((cell (call-on-server (lambda () (box 0)))) (factor (expt 3 5000000)))
                    (begin (set-box! cell factor) (set-box! cell (* (unbox cell) factor))))
   (remote-compare ((cell (call-on-server (lambda () (box (make-list 1000 (make-string 1000000 #\x))))))
                    (expected (make-list 1001 (make-string 1000000 #\x))))
                   (box-cas! cell expected #f))
   (remote-read () (read (call-on-server
                          (lambda () (open-input-string (write-to-string (make-nested-lists 500000)))))))))

;; Prepares the workload `name` in a new process and returns its pid once the process is about to
;; repeat the work forever.
(define (start-workload name)
  (let* ((node (if (assq name workloads) (car (nodes)) (current-node)))
         (prepare (cdr (assq name (append workloads remote-workloads))))
         (parent (self))
         (pid (spawn-link node
                          (lambda ()
                            (let ((work (prepare)))
                              (send parent 'prepared)
                              (let repeat ()
                                (guard (error ((limit-error? error) #f)) (work))
                                (repeat)))))))
    (recv ('prepared (unlink pid) pid))))

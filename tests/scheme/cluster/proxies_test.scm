(load "tests/scheme/check.scm")

;; Runs `thunk` in a new process on `node`, and returns or raises what it did.
(define (run-on node thunk)
  (let ((parent (self)) (tag (make-ref)))
    (spawn node (lambda ()
                  (send parent (guard (raised (#t (list tag #f raised))) (list tag #t (thunk))))))
    (recv ((sender returned? value) (where (eq? sender tag)) (if returned? value (raise value))))))

;; Runs (procedure index) in `count` processes on all nodes, the client included; returns the results.
(define (run-everywhere count procedure)
  (let ((parent (self)) (targets (cons (current-node) (nodes))))
    (do ((index 0 (+ index 1))) ((= index count))
      (spawn-link (list-ref targets (modulo index 4)) (lambda () (send parent (procedure index)))))
    (map (lambda (index) (recv)) (iota count))))

(define (has-text? condition text) (string-contains (error-object-message condition) text))

;; A box outlives its creator, passes through a third node, and is the original at home.
(let ((remote (run-on 'n0 (lambda () (box 1)))) (local (box 2)))
  (check-equal (node-of remote) 'n0)
  (check-equal (run-on 'n1 (lambda () (run-on 'n2 (lambda () (box-swap! remote local))))) 1)
  (check-true (eq? (unbox remote) local))
  (check-true (eq? (run-on 'n2 (lambda () remote)) remote))
  (check-equal (box-cas! remote 5 6) #f)
  (set-box! remote (list "a" 1e200))
  (check-equal (box-cas! remote (list "a" 1e200) (expt 2 62)) #t)
  (check-equal (box-add! remote 1/2) (+ (expt 2 62) 1/2))
  (check-raises error-object? (box-add! remote 'x))
  (check-equal (unbox remote) (+ (expt 2 62) 1/2)))

;; Each addition gets the result of its own position in one order, also with floats.
(for-each (lambda (one)
            (let ((counter (run-on 'n0 (lambda () (box 0)))))
              (check-equal (sort (run-everywhere 2000 (lambda (index) (box-add! counter one))) <)
                           (iota 2000 one))))
          '(1 1.0))

(let ((counter (run-on 'n1 (lambda () (box '(0))))))
  (define (increment content) (list (+ (car content) 1)))
  (check-equal (sort (run-everywhere 1000 (lambda (index) (car (box-update! counter increment)))) <)
               (iota 1000 1))
  (check-raises symbol? (box-update! counter (lambda (content) (raise 'refused))))
  (check-raises (lambda (raised) (has-text? raised "may not block"))
                (box-update! counter (lambda (content) (recv))))
  (check-equal (box-update! counter increment) '(1001)))

;; The atomic assignments, on top-level and local variables and on a box.
(define total 0)
(let ((indexes '()) (largest -1) (balance (box 0)))
  (run-everywhere 1000 (lambda (index)
                         (set! total (+ 1 total index))
                         (set! indexes (cons index indexes))
                         (set! largest (max largest index))
                         (set-box! balance (- (unbox balance) 2))))
  (check-equal (list total largest (unbox balance)) '(500500 999 -2000))
  (check-equal (sort indexes <) (iota 1000)))

;; Sharing makes the content read-only, also through an alias, and the error names the variable.
(let* ((alias (vector 1 2)) (prices alias))
  (run-on 'n0 (lambda () (when (null? (nodes)) (set! prices #f))))
  (for-each (lambda (write!)
              (check-raises (lambda (raised) (and (read-only-error? raised) (has-text? raised "prices")))
                            (write!)))
            (list (lambda () (vector-set! alias 0 9))
                  (lambda () (run-on 'n0 (lambda () (vector-set! prices 0 9))))))
  (let ((stored (vector 3)))
    (set! prices stored)
    (vector-set! stored 0 4)
    (check-equal (run-on 'n1 (lambda () prices)) #(3))))

;; Writes do not interleave, and each line goes to one reader.
(let ((output (run-on 'n2 open-output-string))
      (lines (map (lambda (index) (make-string (+ index 1) #\x)) (iota 300))))
  (run-everywhere 300 (lambda (index) (write-string (string-append (list-ref lines index) "\n") output)))
  (let ((input (run-on 'n0 (lambda () (open-input-string (get-output-string output))))))
    (check-equal (sort (run-everywhere 300 (lambda (index) (read-line input))) string<?) lines)
    (check-true (eof-object? (peek-char input)))
    (close-input-port input)
    (check-raises file-error? (run-on 'n1 (lambda () (read-char input))))))

(let ((input (open-input-string "(a #0=(b) #0#) rest")))
  (let ((datum (run-on 'n0 (lambda () (let ((datum (read input))) (set-car! datum 'z) datum)))))
    (check-equal datum '(z (b) (b)))
    (check-true (eq? (cadr datum) (caddr datum))))
  (check-equal (read-line input) " rest"))

(let ((table (make-weak-table)) (key (box 'key)))
  (weak-table-set! table key 1)
  (run-on 'n0 (lambda () (weak-table-set! table 'next (list (weak-table-ref table key #f)))))
  (check-equal (weak-table-ref table 'next #f) '(1))
  (check-equal (run-on 'n1 (lambda () (cons (weak-table-count table) (unbox key)))) '(2 . key))
  (for-each (lambda (node)
              (check-raises (lambda (raised) (has-text? raised "cluster-wide identity"))
                            (run-on node (lambda () (weak-table-ref table (list 1) #f)))))
            (list 'n0 (current-node))))

;; An update is atomic however its box is named, and only if it reads the box that it writes.
(let ((boxes (vector (box 0) (box 0))))
  (define (add! target source)
    (set-box! (vector-ref boxes target) (+ (unbox (vector-ref boxes source)) 1)))
  (parallel-map (lambda (index) (add! 0 0)) (iota 500))
  (add! 1 0)
  (check-equal (vector-map unbox boxes) #(500 501)))

;; The unused result of `box-update!` does not cross the network.
(let ((items (box (iota 2000))))
  (define (count-sent-bytes) (cdr (assq 'bytes-sent (node-stats))))
  (let ((start (count-sent-bytes)))
    (parallel-map (lambda (index) (box-update! items (lambda (tail) (cons index tail))) #t)
                  (iota 200))
    (check-true (< (- (count-sent-bytes) start) 300000))
    (check-equal (length (unbox items)) 2200)))

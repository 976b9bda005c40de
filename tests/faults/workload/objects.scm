;;; Rounds of concurrent operations on one cell, port or weak table. Every written value is unique.
;;; A constructor returns methods (operation procedure); the first one only reads. A procedure takes
;;; the value to write.

;; Returns the last of several reads, of which most may be cached.
(define (read-repeatedly cell)
  (do ((index 0 (+ index 1)) (content #f (unbox cell))) ((= index 20) content)))

(define (make-counter-methods)
  (let ((cell (box 0)))
    `((counter-read ,(lambda (value) (unbox cell)))
      (counter-read ,(lambda (value) (read-repeatedly cell)))
      (counter-add ,(lambda (value) (box-add! cell 1)))
      (counter-add ,(lambda (value) (box-add! cell 1)))
      (counter-add ,(lambda (value) (box-update! cell (lambda (count) (+ count 1)))))
      (counter-add ,(lambda (value) (box-update! cell (lambda (count) (+ (abs count) 1))))))))

;; Each addition has a base-4 digit of its own, so one whose outcome is unknown cannot mask another
;; that is applied twice. A method returns the indexes of the digits above 1.
(define (make-digit-counter-methods)
  (define (list-doubled-digits sum)
    (let ((digits (reverse (string->list (number->string sum 4)))))
      (filter-map (lambda (digit index) (and (char>? digit #\1) index))
                  digits (iota (length digits)))))
  (let ((cell (box 0)))
    `((digit-read ,(lambda (value) (list-doubled-digits (unbox cell))))
      (digit-add ,(lambda (value) (list-doubled-digits (box-add! cell (expt 4 value))))))))

;; The characters are consecutive, so the position of the port is a counter.
(define (make-input-port-methods)
  (let* ((first-code #x10000)
         (port (open-input-string (list->string (map integer->char (iota 100000 first-code))))))
    `((counter-read ,(lambda (value) (- (char->integer (peek-char port)) first-code)))
      (counter-add ,(lambda (value) (- (char->integer (read-char port)) first-code -1))))))

(define (make-list-cell-methods)
  (let ((cell (box '())))
    `((log-read ,(lambda (value) (reverse (unbox cell))))
      (log-append ,(lambda (value)
                     (let ((entries (unbox cell))) (box-cas! cell entries (cons value entries)))))
      ,@(make-list 8 `(log-append ,(lambda (value)
                                     (set-box! cell (cons value (unbox cell)))
                                     #t))))))

(define (read-all port)
  (unfold eof-object? values (lambda (datum) (read port)) (read port)))

(define (make-output-port-methods)
  (let ((port (open-output-string)))
    `((log-read ,(lambda (value) (read-all (open-input-string (get-output-string port)))))
      ,@(make-list 9 `(log-append ,(lambda (value)
                                     (write-string (format "~a\n" value) port)
                                     #t))))))

(define max-conflict-count 100)

;; A store after a stale read raises and is not applied, so a blind write reads and tries again.
;; Returns the number of conflicts, each of which check_conflicts() matches with another write.
(define (overwrite-cell! read-cell store!)
  (let loop ((conflict-count 0))
    (guard (raised ((and (< conflict-count max-conflict-count)
                         (error-object? raised)
                         (string-contains (error-object-message raised) "would be lost"))
                    (read-cell)
                    (loop (+ conflict-count 1))))
      (store!)
      conflict-count)))

(define (make-register-methods)
  (let ((cell (box 0)))
    `((register-read ,(lambda (value) (unbox cell)))
      (register-write ,(lambda (value)
                         (overwrite-cell! (lambda () (unbox cell)) (lambda () (set-box! cell value)))))
      (register-swap ,(lambda (value) (box-swap! cell value))))))

;; The content is a vector, which takes the path of large values: segments and version checks.
(define (make-variable-methods)
  (let ((variable (vector 0)))
    `((register-read ,(lambda (value) (vector-ref variable 0)))
      (register-read ,(lambda (value)
                        (let ((content variable))
                          (vector-ref content (- (vector-length content) 1)))))
      (register-write ,(lambda (value)
                         (let ((content (make-vector (if (zero? (remainder value 7)) 20000 2) value)))
                           (overwrite-cell! (lambda () variable)
                                            (lambda () (set! variable content)))))))))

;; Writes are rare, so most reads are cached and some are rolled back.
(define (make-setting-methods)
  (let ((cell (box 0)))
    (define (read-in-loop value)
      (do ((index 0 (+ index 1)) (content #f (unbox cell))) ((= index 500) content)))
    `(,@(make-list 4 `(register-read ,read-in-loop))
      ,@(make-list 2 `(register-read ,(lambda (value) (unbox cell))))
      (register-swap ,(lambda (value) (box-swap! cell value))))))

(define (make-weak-table-methods)
  (let ((table (make-weak-table))
        (key (make-ref)))
    `((register-read ,(lambda (value) (weak-table-ref table key 0)))
      (register-write ,(lambda (value) (weak-table-set! table key value) 0)))))

(define object-constructors
  `((counter ,make-counter-methods) (input-port ,make-input-port-methods)
    (list-cell ,make-list-cell-methods) (output-port ,make-output-port-methods)
    (register ,make-register-methods) (variable ,make-variable-methods)
    (weak-table ,make-weak-table-methods) (digit-counter ,make-digit-counter-methods)
    (setting ,make-setting-methods)))

;; Returns the methods, or #f. The process that creates the object exits.
(define (create-object! actor home make-methods)
  (let ((result (vector #f)))
    (record-operation! actor 'create-object (list 'peer home)
                       (lambda () (vector-set! result 0 (await (async home make-methods))) #t))
    (vector-ref result 0)))

(define (apply-method! actor object-name home method value)
  (record-operation! actor (car method) (list 'value value 'object object-name 'peer home)
                     (lambda () ((cadr method) value))))

;; The proxies reach the workers through the client.
(define (run-object-round round make-methods worker-count mean-interval)
  (let* ((name (actor-name round))
         (worker-nodes (list-tabulate 4 (lambda (index) (draw-element round all-nodes))))
         (home (car worker-nodes))
         (deadline (draw-deadline round))
         (methods (create-object! round home make-methods)))
    (define (spawn-worker number)
      (spawn-actor round (format "worker~a" number) (draw-element round worker-nodes) #f
                   (lambda (actor)
                     (repeat-until actor deadline mean-interval
                                   (lambda (index)
                                     (apply-method! actor name home (draw-element actor methods)
                                                    (+ number (* index worker-count))))))))
    (when methods
      (await-actors round (filter-map spawn-worker (iota worker-count 1)))
      (apply-method! round name home (car methods) #f))))

;; The only reference to a cell moves between nodes that collect garbage. An early release of the
;; cell would appear as a node-down error that no fault explains.
(define (run-reference-round round)
  (let ((name (actor-name round))
        (home (draw-element round servers))
        (deadline (draw-deadline round)))
    (define (move-and-use! actor methods)
      (let ((previous-node (current-node)))
        (record-migration! actor (actor-name actor) (self))
        (record-operation! actor 'collect-garbage (list 'peer previous-node)
                           (lambda () (await (async previous-node collect-garbage)) #t))
        (apply-method! actor name home (draw-element actor methods) #f)))
    (define (run-holder actor)
      (let ((methods (create-object! actor home make-counter-methods)))
        (when methods
          (repeat-until actor deadline (* 10 operation-interval)
                        (lambda (index) (move-and-use! actor methods))))))
    (await-actors round (spawn-actors round 'holder 1 servers #t run-holder))))

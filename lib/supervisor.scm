;;; Supervision trees.

;; Spawns a linked supervisor that runs each of `thunks` in a child process, and returns its pid.
;; When a child exits with a reason other than `normal`, `strategy` selects what is restarted:
;; `one-for-one` that child, `one-for-all` every running child, and `rest-for-one` that child and
;; the later ones. After more than `max-restarts` failures in `period` seconds, the supervisor
;; kills its children and exits with the last reason. It logs each failure and its own exit.
(define (supervise strategy thunks #!optional (max-restarts 10) (period 5))
  (unless (memq strategy '(one-for-one one-for-all rest-for-one))
    (error "supervise: strategy must be one-for-one, one-for-all or rest-for-one" strategy))
  (unless (and (list? thunks) (every procedure? thunks))
    (error "supervise: thunks must be a list of procedures" thunks))
  (unless (and (exact-integer? max-restarts) (>= max-restarts 0))
    (error "supervise: max-restarts must be a non-negative exact integer" max-restarts))
  (unless (and (real? period) (positive? period))
    (error "supervise: period must be a positive number of seconds" period))
  (spawn-link (lambda () (%run-supervisor strategy (list->vector thunks) max-restarts period))))

(define (%run-supervisor strategy thunks max-restarts period)
  (define child-count (vector-length thunks))
  (define pids (make-vector child-count #f))
  (define indexes-by-pid (make-hash-table))
  ;; While this process-local entry is true, the runtime logs the exit, as after `kill`.
  (define exit-log-entry (cons '%supervisor #t))

  (define (start-child! index)
    (if (eq? (vector-ref pids index) 'finished)
        (vector-set! pids index #f)
        (let ((pid (spawn-link (vector-ref thunks index))))
          (vector-set! pids index pid)
          (hash-table-set! indexes-by-pid pid index))))

  (define (remove-child! index)
    (hash-table-delete! indexes-by-pid (vector-ref pids index))
    (vector-set! pids index #f))

  ;; Waits for the exit, so that the replacement can register the same name. A child that had already
  ;; exited with `normal` is marked, so that `start-child!` skips it.
  (define (stop-child! index)
    (let ((pid (vector-ref pids index)))
      (kill pid)
      (recv (('exit sender reason) (where (eqv? sender pid))
             (remove-child! index)
             (when (eq? reason 'normal) (vector-set! pids index 'finished))))))

  (define (list-affected-indexes failed-index)
    (if (eq? strategy 'one-for-one)
        (list failed-index)
        (let ((start (if (eq? strategy 'one-for-all) 0 failed-index)))
          (filter (lambda (index) (vector-ref pids index)) (iota (- child-count start) start)))))

  (define (stop-children! indexes)
    (for-each (lambda (index) (when (vector-ref pids index) (stop-child! index)))
              (reverse indexes)))

  (define (shut-down cause reason)
    (%log-exit 'supervisor_exited (string-append cause " ends supervisor") (self) reason)
    (set-cdr! exit-log-entry #f)
    (stop-children! (iota child-count))
    (process-exit reason))

  (define (record-failure failure-times)
    (let ((now (/ (current-jiffy) (jiffies-per-second))))
      (cons now (filter (lambda (failed-at) (< (- now failed-at) period)) failure-times))))

  (%set-process-locals! (cons exit-log-entry (%get-process-locals)))
  (trap-exits! #t)
  (for-each start-child! (iota child-count))
  (let loop ((failure-times '()))
    (recv
     (('exit pid reason)
      (let ((index (hash-table-ref/default indexes-by-pid pid #f)))
        (cond ((eq? reason 'normal)
               (when index (remove-child! index))
               (loop failure-times))
              ((not index) (shut-down (format #f "the exit of ~s" pid) reason))
              (else
               (let ((affected (list-affected-indexes index))
                     (failure-times (record-failure failure-times)))
                 (remove-child! index)
                 (%log-exit 'child_failed
                            (format #f "supervisor ~s: failure of child ~a," (self) index)
                            pid reason)
                 (when (> (length failure-times) max-restarts)
                   (shut-down (format #f "the limit of ~a restarts in ~a s" max-restarts period)
                              reason))
                 (stop-children! affected)
                 (for-each start-child! affected)
                 (loop failure-times))))))
     (_ (loop failure-times)))))

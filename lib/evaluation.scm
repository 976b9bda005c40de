;;; eval, load and the main process of a client.

;;; `import-sets` is #f for the process's own top level.
(define-record-type %environment
  (%make-environment import-sets)
  %environment?
  (import-sets %environment-import-sets))

;; Returns an environment for `eval` that has only the names of `import-sets`. Like `import`, it
;; loads a library again if its file has changed.
(define (environment . import-sets)
  (%run-program (%compile-imports import-sets))
  (%make-environment import-sets))

;; Returns the top level of the process that calls `eval`: the built-ins and its own definitions.
(define (interaction-environment) (%make-environment #f))

;; (scheme-report-environment [version]) returns an environment with the names of (scheme r5rs).
(define (scheme-report-environment #!optional version) (environment '(scheme r5rs)))

;; (null-environment [version]) returns an environment with only the syntax of (scheme r5rs).
(define (null-environment #!optional version)
  (environment '(only (scheme r5rs) ... => _ and begin case cond define define-syntax delay do else
                      if lambda let let* let-syntax letrec letrec-syntax or quasiquote quote set!
                      syntax-rules unquote unquote-splicing)))

;; (eval datum [environment]) evaluates `datum`, by default in (interaction-environment).
(define (eval datum #!optional environment)
  (%run-program (%compile-datum datum (%get-import-sets environment))))

;; (load path [environment]) expands the whole file `path`, then evaluates its forms.
(define (load path #!optional environment)
  (%run-program (%compile-file path (%get-import-sets environment) '()))
  (if #f #f))

(define (%warn-of-stale-closures names)
  (for-each (lambda (name)
              (format (current-error-port)
                      "warning: ~a was compiled with the previous meaning of this name; define it again~%"
                      (or name "an anonymous procedure")))
            names))

(define (%get-import-sets environment)
  (cond ((%environment? environment) (%environment-import-sets environment))
        (environment (error "expected an environment, but got" environment))
        (else #f)))

;;; `program` is a thunk, or a handle: a pair of its form count and a ref. The handle does not point
;;; to the forms, so sending a top-level continuation does not send the rest of the program.
(define (%run-program program)
  (if (procedure? program)
      (program)
      (let loop ((index 0))
        (let ((thunk (%get-program-form program index)))
          (cond ((not thunk) (if #f #f))
                ((= (+ index 1) (car program)) (thunk))
                (else (thunk) (loop (+ index 1))))))))

;;; Evaluates what the command line or the REPL submits; see src/builtins/language.
(define (%serve-evaluations)
  (%set-handlers! '())
  (%set-parameters! '())
  (%set-winder! '())
  ((call/cc
    (lambda (abandon)
      (with-exception-handler
       (lambda (object)
         (let ((backtrace (%capture-backtrace)))
           (abandon (lambda () (%report-evaluation-error object backtrace)))))
       (lambda ()
         (let ((style (%await-evaluation)))
           (%present-results (%run-program (%compile-evaluation)) style)
           values))))))
  (%serve-evaluations))

(define (%recover-evaluations reason)
  (%report-evaluation-error reason #f)
  (%serve-evaluations))

;; (time expression) returns the values of `expression`. It writes the elapsed time, and the CPU time
;; that the caller's client or job used meanwhile on all nodes, to the current error port.
(define-syntax time
  (syntax-rules ()
    ((_ expression) (%call-with-timing (lambda () expression) #f))))

;; (profile expression) is as `time`, but also writes the CPU time by procedure and by line, the waits
;; for remote cells, datasets and transfers, and the reason why each hot loop was not vectorized.
(define-syntax profile
  (syntax-rules ()
    ((_ expression) (%call-with-timing (lambda () expression) #t))))

;; (trace-tasks expression) is as `time`, but also writes, for each map that ends meanwhile, the time
;; that its tasks spent queued, transferring, compiling, computing and returning, and its slowest tasks.
(define-syntax trace-tasks
  (syntax-rules ()
    ((_ expression) (%call-with-timing (lambda () expression) 'trace))))

(define (%call-with-timing thunk detailed?)
  (define ref (make-ref))
  (define node-count (%start-measurement ref detailed?))
  (let ((start-counts (and detailed? (%get-transferred-byte-counts)))
        (start-time (current-jiffy))
        (report (list #f)))
    (define (stop-measurement!)
      (let ((elapsed (/ (* 1000.0 (- (current-jiffy) start-time)) (jiffies-per-second))))
        (set-car! report (format "; ~a ms elapsed~a" elapsed (%stop-measurement ref node-count)))))
    (let ((results (dynamic-wind (lambda () #f) thunk stop-measurement!)))
      (flush-output-port)
      (write-string (car report) (current-error-port))
      (when detailed?
        (apply format (current-error-port) "; This node sent ~a bytes and received ~a~%"
               (map - (%get-transferred-byte-counts) start-counts)))
      results)))

(define (%get-transferred-byte-counts)
  (let ((statistics (node-stats)))
    (map (lambda (name) (cdr (assq name statistics))) '(bytes-sent bytes-received))))

;; (exit [status]) calls the pending `after` thunks of `dynamic-wind`, then ends the client with
;; `status`: an integer, #t for 0, or any other value for 1. In a task or job, and on a server, it ends
;; only the calling process, with an error unless `status` is 0.
(define (exit #!optional (status #t))
  (%wind-to! '())
  (%set-handlers! '())
  (emergency-exit status))

;; Returns the list of the program's file name and its arguments.
(define (command-line)
  (match (%get-command-line)
    ((? port? client-console) (%call-at-home client-console command-line))
    (arguments arguments)))

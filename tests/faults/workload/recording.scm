;;; Actors: processes that append their events, as JSON lines, to a file of the node that they are
;;; running on. Each line is flushed, so the history survives SIGKILL and needs no network.

(define-record-type actor
  (construct-actor name generator event-count port)
  actor?
  (name actor-name)
  (generator actor-generator)
  (event-count actor-event-count set-actor-event-count!)
  (port actor-port set-actor-port!))

(define (make-actor name) (construct-actor name (make-rng seed (string-hash name)) 0 #f))
(define (make-child-name parent role) (format "~a/~a" (actor-name parent) role))

(define (draw-integer actor limit) (rng-integer! (actor-generator actor) limit))
(define (draw-element actor elements) (list-ref elements (draw-integer actor (length elements))))
(define (draw-duration actor mean) (* 2 mean (rng-uniform! (actor-generator actor))))

(define (format-json value)
  (cond ((boolean? value) (if value "true" "false"))
        ((symbol? value) (format "~s" (symbol->string value)))
        ((list? value) (format "[~a]" (string-join (map format-json value) ",")))
        ((or (number? value) (string? value)) (format "~s" value))
        (else (format-json (format "~s" value)))))

;; `fields` alternates keys and values. A string port would stay behind when the actor migrates.
(define (format-event fields)
  (define (format-field tail) (format "\"~a\":~a" (car tail) (format-json (cadr tail))))
  (format "{~a}\n" (string-join (unfold null? format-field cddr fields) ",")))

(define port-server-name (string->symbol (format "history-~a-~a" run-id client-name)))

(define (open-history-port)
  (open-output-file (format "~a/~a-~a-~a-~a.events" history-directory client-name (current-node)
                            (current-second) (string-hash (format "~a" (self))))))

(define (serve-history-port)
  (when (guard (raised (#t #f)) (register! port-server-name (self)) #t)
    (let ((port (open-history-port)))
      (let loop ()
        (recv (('call from 'get-port) (reply from port) (loop)))))))

(define (request-history-port)
  (let ((server (whereis port-server-name)))
    (if server
        (call server 'get-port)
        (begin (spawn serve-history-port) (sleep 0.001) (request-history-port)))))

;; A drain moves a port server, with its name, away from its port. A cancellation kills one that
;; the cancelled task or job has spawned.
(define (get-history-port actor)
  (define (is-local? port) (and port (eq? (node-of port) (current-node))))
  (unless (is-local? (actor-port actor))
    (let ((port (guard (raised ((or (node-down-error? raised) (no-process-error? raised)) #f))
                  (request-history-port))))
      (set-actor-port! actor (if (is-local? port) port (open-history-port)))))
  (actor-port actor))

;; A migration in mid-call turns the port into a proxy, which can fail. The retry may then repeat
;; the line, and the reader drops identical lines.
(define (record-event! actor type . fields)
  (let ((line (format-event (cons* 'actor (actor-name actor) 'index (actor-event-count actor)
                                   'node (current-node) 'time (current-second) 'type type fields))))
    (set-actor-event-count! actor (+ (actor-event-count actor) 1))
    (let retry ()
      (guard (raised ((node-down-error? raised)
                      (set-actor-port! actor (open-history-port))
                      (retry)))
        (let ((port (get-history-port actor)))
          (write-string line port)
          (flush-output-port port))))))

(define (describe-error raised)
  (list 'error (cond ((node-down-error? raised) 'node-down)
                     ((dataset-error? raised) 'dataset)
                     ((no-process-error? raised) 'no-process)
                     ((limit-error? raised) 'limit)
                     (else 'unexpected))
        'outcome (and (node-down-error? raised) (error-outcome raised))
        'message (if (error-object? raised)
                     (format "~a ~s" (error-object-message raised) (error-object-irritants raised))
                     (format "~s" raised))))

;; Records the invocation of `thunk`, then its result or error. Returns the result, or #f.
(define (record-operation! actor operation fields thunk)
  (apply record-event! actor 'invoke 'operation operation fields)
  (let ((completion (guard (raised (#t (describe-error raised))) (list 'result (thunk)))))
    (apply record-event! actor 'complete completion)
    (and (eq? (car completion) 'result) (cadr completion))))

(define (run-actor name fields body)
  (let ((actor (make-actor name)))
    (apply record-event! actor 'start fields)
    (guard (raised (#t (apply record-event! actor 'crash (describe-error raised))))
      (body actor))
    (record-event! actor 'end)))

;; What other actors know of an actor. `node` is #f if it migrates.
(define-record-type handle
  (make-handle name pid node)
  handle?
  (name handle-name)
  (pid handle-pid)
  (node handle-node))

(define (describe-target handle) (list 'target (handle-name handle) 'peer (handle-node handle)))

;; Runs (body actor) on `node`, monitored by `parent`. Returns a handle, or #f if the spawn raised.
(define (spawn-actor parent role node mobile? body)
  (let ((name (make-child-name parent role)))
    (define (run-child) (run-actor name (list 'mobile mobile?) body))
    (let ((pid (record-operation! parent 'spawn (list 'child name 'peer node)
                                  (lambda ()
                                    (let-values (((pid ref) (spawn-monitor node run-child)))
                                      pid)))))
      (and pid (make-handle name pid (and (not mobile?) node))))))

;; Spawns `count` actors, each on a random one of `candidate-nodes`.
(define (spawn-actors parent role count candidate-nodes mobile? body)
  (filter-map (lambda (index)
                (spawn-actor parent (format "~a~a" role index) (draw-element parent candidate-nodes)
                             mobile? body))
              (iota count)))

;; Returns the exit reasons.
(define (await-actors parent handles)
  (map (lambda (handle)
         (recv (('down _ pid reason)
                (where (eqv? pid (handle-pid handle)))
                (record-event! parent 'child-down 'child (handle-name handle) 'reason reason)
                reason)))
       handles))

;; Calls (body index) at least once, then at random intervals until the time `deadline`. Returns
;; the number of calls.
(define (repeat-until actor deadline mean-interval body)
  (let loop ((index 0))
    (sleep (draw-duration actor mean-interval))
    (body index)
    (if (< (current-second) deadline) (loop (+ index 1)) (+ index 1))))

(define (draw-deadline actor)
  (+ (current-second) (/ round-duration 2) (draw-duration actor (/ round-duration 2))))

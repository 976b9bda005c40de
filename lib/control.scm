;;; Continuations, dynamic-wind, parameters and promises.

;;; The operands are the numbers of DynamicRegister in src/bytecode/instruction.h.
(define-syntax %get-handlers (syntax-rules () ((_) (%get-dynamic 0))))
(define-syntax %set-handlers! (syntax-rules () ((_ handlers) (%set-dynamic! handlers 0))))
(define-syntax %get-parameters (syntax-rules () ((_) (%get-dynamic 1))))
(define-syntax %set-parameters! (syntax-rules () ((_ bindings) (%set-dynamic! bindings 1))))
(define-syntax %get-winder (syntax-rules () ((_) (%get-dynamic 2))))
(define-syntax %set-winder! (syntax-rules () ((_ winder) (%set-dynamic! winder 2))))

;; (apply procedure argument ... list) calls `procedure` with each `argument` followed by the
;; elements of `list`.
(define apply
  (case-lambda
    ((procedure arguments)
     (cond ((eq? procedure +) (%apply-associative + arguments))
           ((eq? procedure max) (%apply-associative max arguments))
           ((eq? procedure min) (%apply-associative min arguments))
           (else (%tail-apply procedure arguments))))
    ((procedure first arguments) (%tail-apply procedure (cons first arguments)))
    ((procedure first second arguments)
     (%tail-apply procedure (cons first (cons second arguments))))
    ((procedure first . rest) (%tail-apply procedure (cons first (apply cons* rest))))))

;; Applies `operator` by a loop, which the native tier compiles to inline arithmetic. A list that is
;; short, improper or possibly circular takes the general path.
(define-syntax %apply-associative
  (syntax-rules ()
    ((_ operator arguments)
     (if (and (pair? arguments) (pair? (cdr arguments)))
         (let loop ((result (car arguments)) (rest (cdr arguments)) (remaining 30000000))
           (cond ((null? rest) result)
                 ((and (pair? rest) (> remaining 0))
                  (loop (operator result (car rest)) (cdr rest) (- remaining 1)))
                 (else (%tail-apply operator arguments))))
         (%tail-apply operator arguments)))))

;; Calls `consumer` with the values that the thunk `producer` returns.
(define (call-with-values producer consumer)
  (%tail-apply consumer (%values->list (producer))))

;;; Binds the macro `name`, such that (name results) returns from the enclosing procedure.
(define-syntax %let-continuation
  (syntax-rules ()
    ((_ name . body)
     (let ((frames (%capture-frames))
           (handlers (%get-handlers))
           (parameters (%get-parameters))
           (winder (%get-winder)))
       (define-syntax name
         (syntax-rules ()
           ((_ results)
            (begin (unless (eq? winder (%get-winder)) (%wind-to! winder))
                   (%set-handlers! handlers)
                   (%set-parameters! parameters)
                   (%return-to-frames frames results)))))
       . body))))

;; Calls `receiver` with the current continuation, which may be called any number of times, and may
;; be sent to another process.
(define (call-with-current-continuation receiver)
  (%let-continuation return
    (define (continuation . results)
      (return (match results ((result) result) (_ (apply values results)))))
    (receiver continuation)))

;; The same as `call-with-current-continuation`.
(define call/cc call-with-current-continuation)

;;; One active call of dynamic-wind. The parent of the outermost one is the empty list.
(define-record-type %winder
  (%make-winder parent depth before after handlers parameters)
  #f
  (parent %winder-parent)
  (depth %winder-depth)
  (before %winder-before)
  (after %winder-after)
  (handlers %winder-handlers)
  (parameters %winder-parameters))

(define (%get-wind-depth winder)
  (if (null? winder) 0 (%winder-depth winder)))

(define (%call-outside-winder winder thunk)
  (%set-winder! (%winder-parent winder))
  (%set-handlers! (%winder-handlers winder))
  (%set-parameters! (%winder-parameters winder))
  (thunk))

(define (%wind-to! target)
  (let ((current (%get-winder)))
    (cond ((eq? current target))
          ((> (%get-wind-depth current) (%get-wind-depth target))
           (%call-outside-winder current (%winder-after current))
           (%wind-to! target))
          (else
           (%wind-to! (%winder-parent target))
           (%call-outside-winder target (%winder-before target))
           (%set-winder! target)))))

;; Calls `thunk`, with a call of `before` on each entry to it and of `after` on each exit.
(define (dynamic-wind before thunk after)
  (before)
  (let ((parent (%get-winder)))
    (%set-winder! (%make-winder parent (+ (%get-wind-depth parent) 1) before after
                                (%get-handlers) (%get-parameters)))
    (let ((results (thunk)))
      (%set-winder! parent)
      (after)
      results)))

;; (make-parameter value [converter]) returns a parameter. `converter` is applied to `value` and to
;; each value that `parameterize` gives it.
(define (make-parameter value #!optional converter)
  (%make-parameter (if converter (converter value) value) converter))

;; (parameterize ((parameter value) ...) body ...) binds the parameters during `body`. A process
;; that is spawned meanwhile inherits the bindings.
(define-syntax parameterize
  (syntax-rules ()
    ((_ ((parameter value) ...) . body)
     (let ((outer (%get-parameters)))
       (%set-parameters!
        (%add-parameter-bindings (list (%make-parameter-binding parameter value) ...) outer))
       (let ((results (let () . body)))
         (%set-parameters! outer)
         results)))))

;;; Drops shadowed bindings, which would lengthen every look-up and travel with every spawn.
(define (%add-parameter-bindings bindings outer)
  (if (null? bindings)
      outer
      (let ((shadowed (assq (caar bindings) outer)))
        (%add-parameter-bindings
         (cdr bindings)
         (cons (car bindings) (if shadowed (delete shadowed outer eq?) outer))))))

(define (%make-parameter-binding parameter value)
  (if (or (eq? parameter current-output-port)
          (eq? parameter current-error-port)
          (eq? parameter current-input-port))
      (cons parameter
            (if (port? value) value (error "parameterize: expected a port, but got" value)))
      (let ((converter (%parameter-converter parameter)))
        (cons (%parameter-key parameter) (if converter (converter value) value)))))

;; (delay-force expression) returns a promise for the value of the promise that `expression`
;; returns. A chain of them is forced in constant space.
(define-syntax delay-force
  (syntax-rules ()
    ((_ expression) (%make-promise (cons 'chained (lambda () expression))))))

;; (delay expression) returns a promise, which evaluates `expression` when it is first forced.
(define-syntax delay
  (syntax-rules ()
    ((_ expression) (%make-promise (cons 'delayed (lambda () expression))))))

;; Returns `value` if it is a promise, and otherwise a forced promise for it.
(define (make-promise value)
  (if (promise? value) value (%make-promise (cons 'forced value))))

;; Returns the value of `promise`, computing it once. A read-only promise, such as one that a task
;; has captured, is computed once per process.
(define (force promise)
  (if (promise? promise) (%force-promise promise) promise))

;;; The state of a promise is (forced . value), (delayed . thunk) or (chained . thunk). A thunk may
;;; force its own promise, and then the first result stands.
(define (%force-promise promise)
  (let ((state (%promise-state promise)))
    (cond ((eq? (car state) 'forced) (cdr state))
          ((frozen? state) (%force-promise (%get-promise-copy state)))
          (else
           (let* ((kind (car state))
                  (result ((cdr state)))
                  (state (%promise-state promise)))
             (cond ((eq? (car state) 'forced) (cdr state))
                   ((eq? kind 'delayed) (set-car! state 'forced) (set-cdr! state result) result)
                   (else (%merge-promise! state result) (%force-promise promise))))))))

(define (%merge-promise! state next)
  (let* ((next-state (%promise-state next))
         (forced? (eq? (car next-state) 'forced)))
    (if (or forced? (not (frozen? next-state)))
        (begin (set-car! state (car next-state))
               (set-cdr! state (cdr next-state))
               (unless forced? (%set-promise-state! next state)))
        (%merge-promise! state (%get-promise-copy next-state)))))

;;; Returns this process's writable promise for the read-only `state`.
(define (%get-promise-copy state)
  (let ((copies (%get-promise-copies)))
    (unless (hash-table-exists? copies state)
      (hash-table-set! copies state (%make-promise (cons (car state) (cdr state)))))
    (hash-table-ref/default copies state #f)))

(define (%get-promise-copies)
  (unless (assq '%promise-copies (%get-dynamic 3))
    (%set-dynamic! (alist-cons '%promise-copies (make-hash-table eq?) (%get-dynamic 3)) 3))
  (cdr (assq '%promise-copies (%get-dynamic 3))))

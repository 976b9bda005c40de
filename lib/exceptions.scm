;;; Raising and handling exceptions. The VM calls `raise` for an error in a built-in procedure.

;; Calls `thunk` with `handler` installed as the current exception handler.
(define (with-exception-handler handler thunk)
  (%check-procedure 'with-exception-handler handler)
  (let ((outer (%get-handlers)))
    (%set-handlers! (cons handler outer))
    (let ((results (thunk)))
      (%set-handlers! outer)
      results)))

(define (%call-handler object)
  (%track-handler-call! object)
  (match (%get-handlers)
    ((handler . outer) (%set-handlers! outer) (handler object))
    (() (%fail object))))

;; Calls the current exception handler with `object`. The handler must not return.
(define (raise object)
  (%call-handler object)
  (error "an exception handler returned from a non-continuable raise of" object))

;; Calls the current exception handler with `object`, and returns what the handler returns.
(define (raise-continuable object)
  (let* ((handlers (%get-handlers))
         (results (%call-handler object)))
    (%set-handlers! handlers)
    (%stop-sharing-memos!) ; No effect. Stored continuations depend on this body's instructions.
    results))

;; (guard (variable clause ...) body ...) evaluates `body`. If it raises an object, that is bound to
;; `variable` for the clauses, which are those of `cond`, and is raised again if none applies.
(define-syntax guard
  (syntax-rules (else)
    ((_ (variable clause ... (else . results)) . body)
     (%guard outcome variable (cond clause ... (else . results)) body))
    ((_ (variable clause ...) . body)
     (%guard outcome variable (cond clause ... (else ((%caught-resume outcome)))) body))))

(define-syntax %guard
  (syntax-rules ()
    ((_ outcome variable dispatch body)
     (let ((outcome (%call-catching (lambda () . body))))
       (if (%caught? outcome) (let ((variable (%caught-object outcome))) dispatch) outcome)))))

;;; `resume` is a thunk that returns to the handler, which then raises `object` again.
(define-record-type %caught
  (%make-caught object resume)
  %caught?
  (object %caught-object)
  (resume %caught-resume))

;;; Returns the values of `body`, or a %caught record.
(define (%call-catching body)
  (%let-continuation leave-body
    (define (handle-exception object)
      (%catch-object object (lambda (caught) (leave-body caught)))
      (raise-continuable object))
    (with-exception-handler handle-exception body)))

(define (%catch-object object leave-body)
  (%let-continuation resume
    (leave-body (%make-caught object (lambda () (resume #f))))))

;;; Raising and handling exceptions. The VM calls `raise` for an error in a built-in procedure.

;; Calls `thunk` with `handler` installed as the current exception handler.
(define (with-exception-handler handler thunk)
  (unless (procedure? handler)
    (error "with-exception-handler: expected a procedure, but got" handler))
  (let ((outer (%get-handlers)))
    (%set-handlers! (cons handler outer))
    (let ((results (thunk)))
      (%set-handlers! outer)
      results)))

(define (%call-handler object)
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
    results))

;; (guard (variable clause ...) body ...) evaluates `body`. If it raises an object, that is bound to
;; `variable` for the clauses, which are those of `cond`, and is raised again if none applies.
(define-syntax guard
  (syntax-rules (else)
    ((_ (variable clause ... (else . results)) . body)
     (%call-with-guard (lambda () . body)
                       (lambda (variable reraise) (cond clause ... (else . results)))))
    ((_ (variable clause ...) . body)
     (%call-with-guard (lambda () . body)
                       (lambda (variable reraise) (cond clause ... (else (reraise))))))))

;;; Each continuation receives a thunk that says how to go on.
(define (%call-with-guard body handler)
  ((call/cc
    (lambda (leave-body)
      (define (handle-exception object)
        ((call/cc
          (lambda (resume-raise)
            (define (reraise) (resume-raise (lambda () (raise-continuable object))))
            (leave-body (lambda () (handler object reraise)))))))
      (let ((results (with-exception-handler handle-exception body)))
        (lambda () results))))))

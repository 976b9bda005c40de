;;; Procedure application, continuations and dynamic-wind.

;;; The operands are the numbers of DynamicRegister in src/bytecode/instruction.h.
(define-syntax %get-handlers (syntax-rules () ((_) (%get-dynamic 0))))
(define-syntax %set-handlers! (syntax-rules () ((_ handlers) (%set-dynamic! handlers 0))))
(define-syntax %get-parameters (syntax-rules () ((_) (%get-dynamic 1))))
(define-syntax %set-parameters! (syntax-rules () ((_ bindings) (%set-dynamic! bindings 1))))
(define-syntax %get-winder (syntax-rules () ((_) (%get-dynamic 2))))
(define-syntax %set-winder! (syntax-rules () ((_ winder) (%set-dynamic! winder 2))))
(define-syntax %get-process-locals (syntax-rules () ((_) (%get-dynamic 3))))
(define-syntax %set-process-locals! (syntax-rules () ((_ alist) (%set-dynamic! alist 3))))
(define-syntax %get-read-clock (syntax-rules () ((_) (%get-dynamic 4))))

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
;; empty, improper or possibly circular takes the general path.
(define-syntax %apply-associative
  (syntax-rules ()
    ((_ operator arguments)
     (if (pair? arguments)
         (let loop ((result (operator (car arguments))) (rest (cdr arguments)) (remaining 30000000))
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
      (let ((original (%find-original-continuation continuation)))
        (if original
            (apply original results)
            (return (match results ((result) result) (_ (apply values results)))))))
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

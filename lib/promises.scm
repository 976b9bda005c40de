;;; Promises.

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
                   ((eq? kind 'delayed) (%store-promise-value! state result))
                   (else (%store-next-promise! state result) (%force-promise promise))))))))

;;; The thunk may have made `state` read-only, by the first send of a cell that holds the promise.
(define (%get-writable-state state)
  (if (frozen? state) (%promise-state (%get-promise-copy state)) state))

(define (%store-promise-value! state value)
  (let ((state (%get-writable-state state)))
    (unless (eq? (car state) 'forced) (set-car! state 'forced) (set-cdr! state value))
    (cdr state)))

(define (%store-next-promise! state next)
  (let ((state (%get-writable-state state)))
    (unless (eq? (car state) 'forced) (%merge-promise! state next))))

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
  (unless (assq '%promise-copies (%get-process-locals))
    (%set-process-locals!
     (alist-cons '%promise-copies (make-hash-table eq?) (%get-process-locals))))
  (cdr (assq '%promise-copies (%get-process-locals))))

;;; Parameters. The VM looks up the bindings when a parameter is called.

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
            (if (port? value) value (%raise-argument-error 'parameterize "a port" value)))
      (let ((converter (%parameter-converter parameter)))
        (cons (%parameter-key parameter) (if converter (converter value) value)))))

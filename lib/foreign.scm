;;; Native libraries.

;; `content` is the frozen file of the library, or #f for a part of the C library.
(define-record-type foreign-function
  (%make-foreign-function label signature content)
  %foreign-function?
  (label %foreign-function-label)
  (signature %foreign-function-signature)
  (content %foreign-function-content))

(define (%read-library library)
  (let ((path (if (or (memv #\/ (string->list library)) (file-exists? library))
                  library
                  (%locate-library library))))
    (and path (freeze (%read-file-bytes path)))))

(define (%map-foreign-function function lists)
  (%map-foreign (%foreign-function-label function)
                (%foreign-function-signature function)
                (%foreign-function-content function)
                lists))

;; Returns a procedure that calls the C function `name` in a helper process. `library` is a path, or
;; a name that the dynamic loader finds; its file is read now, and travels with the procedure.
;; `argument-types` is a list of double, float, int32, int64, bool, string, f64vector and
;; bytevector. `result-type` is one of the first six, or void.
(define (foreign-procedure library name argument-types result-type)
  (unless (and (string? library) (positive? (string-length library)))
    (%raise-argument-error 'foreign-procedure "the path or name of a library" library))
  (let* ((content (%read-library library))
         (signature (%make-foreign-signature (or content library) name argument-types result-type))
         (function
          (freeze (%make-foreign-function (string-append name " in " library) signature content))))
    (%map-foreign-function function '())
    (lambda arguments
      (%call-foreign (%foreign-function-label function)
                     (%foreign-function-signature function)
                     (%foreign-function-content function)
                     arguments))))

;; As `map`, for a result of `foreign-procedure`. It makes the calls in order, in one batch.
(define (foreign-map procedure list . lists)
  (let ((function (%get-only-free-variable procedure)))
    (unless (%foreign-function? function)
      (%raise-argument-error 'foreign-map "a result of foreign-procedure" procedure))
    (%map-foreign-function function (cons list lists))))

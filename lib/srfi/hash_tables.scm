;;; SRFI 69. The primitives hash and compare keys themselves for the built-in equivalences. For any
;;; other table they return the marker that they are given, and the procedures here call the
;;; table's own hash and equivalence procedures. Private procedures serve as markers, because no
;;; program can store one in a table.

(define (%missing-key-marker) #f)
(define (%custom-table-marker) #t)

(define (%get-equivalence-name same?)
  (cond ((or (eq? same? equal?) (eq? same? string=?)) 'equal?)
        ((or (eq? same? eqv?) (eq? same? eq?) (eq? same? char=?)) 'eqv?)
        (else #f)))

;; Hashes numbers so that those that are `=` collide, whatever their exactness.
(define (%hash-numerically number . bound)
  (apply hash (if (finite? number) (exact number) number) bound))

(define (%hash-folded-char char . bound) (apply hash (char-foldcase char) bound))

(define (%get-default-hash-function same?)
  (cond ((eq? same? eq?) hash-by-identity)
        ((eq? same? string=?) string-hash)
        ((eq? same? string-ci=?) string-ci-hash)
        ((eq? same? char-ci=?) %hash-folded-char)
        ((eq? same? =) %hash-numerically)
        (else hash)))

;; Returns an empty hash table that iterates in insertion order. `same?` defaults to `equal?`.
;; `hash-function` is not called when `same?` is `equal?`, `eqv?`, `eq?` or `string=?`.
(define (make-hash-table #!optional (same? equal?)
                         (hash-function (%get-default-hash-function same?))
                         size-hint)
  (unless (procedure? same?)
    (%raise-argument-error 'make-hash-table "an equivalence procedure" same?))
  (unless (procedure? hash-function)
    (%raise-argument-error 'make-hash-table "a hash procedure" hash-function))
  (%make-hash-table (%get-equivalence-name same?) same? hash-function))

;; SRFI 69 lets a hash function require a bound as its second argument.
(define (%hash-custom-key table key)
  (let ((hash-function (hash-table-hash-function table)))
    (if (%requires-two-arguments? hash-function)
        (hash-function key 4294967291)
        (hash-function key))))

(define (%find-custom-entry table key key-hash)
  (let ((same? (hash-table-equivalence-function table)))
    (find (lambda (entry) (same? key (%hash-table-entry-key table entry)))
          (%hash-table-candidates table key-hash))))

(define (%ref-custom-table table key default)
  (let ((entry (%find-custom-entry table key (%hash-custom-key table key))))
    (if entry (%hash-table-entry-value table entry) default)))

(define (%set-custom-table! table key value)
  (let* ((key-hash (%hash-custom-key table key))
         (entry (%find-custom-entry table key key-hash)))
    (if entry
        (%hash-table-entry-set! table entry value)
        (%hash-table-append! table key-hash key value))))

;; Returns the value of `key` in `table`, or `default` if there is none.
(define (hash-table-ref/default table key default)
  (let ((value (%hash-table-ref table key default %custom-table-marker)))
    (if (eq? value %custom-table-marker) (%ref-custom-table table key default) value)))

;; Returns the value of `key` in `table`, passed through `on-success` if that is given. For a
;; missing key, calls the thunk `on-failure`, or raises without one.
(define hash-table-ref
  (case-lambda
    ((table key)
     (let ((value (hash-table-ref/default table key %missing-key-marker)))
       (if (eq? value %missing-key-marker) (error "hash-table-ref: key not found:" key) value)))
    ((table key on-failure)
     (let ((value (hash-table-ref/default table key %missing-key-marker)))
       (if (eq? value %missing-key-marker) (on-failure) value)))
    ((table key on-failure on-success)
     (let ((value (hash-table-ref/default table key %missing-key-marker)))
       (if (eq? value %missing-key-marker) (on-failure) (on-success value))))))

;; Associates `key` with `value`. A key that is already present keeps its position.
(define (hash-table-set! table key value)
  (unless (%hash-table-set! table key value)
    (%set-custom-table! table key value)))

;; Removes `key` from `table`, if it is present.
(define (hash-table-delete! table key)
  (unless (%hash-table-delete! table key)
    (let ((entry (%find-custom-entry table key (%hash-custom-key table key))))
      (when entry (%hash-table-entry-delete! table entry)))))

;; Returns #t if `table` has a value for `key`.
(define (hash-table-exists? table key)
  (not (eq? (hash-table-ref/default table key %missing-key-marker) %missing-key-marker)))

;; The same as `hash-table-exists?`.
(define hash-table-contains? hash-table-exists?)

;; Replaces the value of `key` with `(procedure value)`. For a missing key the value is the result
;; of the thunk `on-failure`; raises without one.
(define hash-table-update!
  (case-lambda
    ((table key procedure) (hash-table-set! table key (procedure (hash-table-ref table key))))
    ((table key procedure on-failure)
     (hash-table-set! table key (procedure (hash-table-ref table key on-failure))))))

;; Replaces the value of `key`, or `default` if there is none, with `(procedure value)`.
(define (hash-table-update!/default table key procedure default)
  (hash-table-set! table key (procedure (hash-table-ref/default table key default))))

;; Returns a hash table of the entries of `alist`, where the first of equal keys takes precedence.
;; `options` are the arguments of `make-hash-table`.
(define (alist->hash-table alist . options)
  (let ((table (apply make-hash-table options)))
    (for-each (lambda (entry)
                (unless (hash-table-exists? table (car entry))
                  (hash-table-set! table (car entry) (cdr entry))))
              alist)
    table))

;; Calls `(procedure key value)`, in insertion order, on the entries that `table` has at the start.
(define (hash-table-walk table procedure)
  (let* ((end (* 2 (hash-table-size table)))
         (entries (%hash-table-copy-entries table)))
    (do ((index 0 (+ index 2)))
        ((>= index end))
      (procedure (vector-ref entries index) (vector-ref entries (+ index 1))))))

;; Folds `(combine key value state)` over `table` in insertion order, starting from `initial`.
(define (hash-table-fold table combine initial)
  (let* ((end (* 2 (hash-table-size table)))
         (entries (%hash-table-copy-entries table)))
    (do ((index 0 (+ index 2))
         (state initial (combine (vector-ref entries index) (vector-ref entries (+ index 1)) state)))
        ((>= index end) state))))

;; Stores every entry of `source` into `target`, and returns `target`.
(define (hash-table-merge! target source)
  (hash-table-walk source (lambda (key value) (hash-table-set! target key value)))
  target)

;; Returns the number of entries in `table`, or of those that satisfy `(predicate key value)`.
(define hash-table-count
  (case-lambda
    ((table) (hash-table-size table))
    ((predicate table)
     (count (lambda (entry) (predicate (car entry) (cdr entry))) (hash-table->alist table)))))

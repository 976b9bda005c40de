(load "tests/scheme/check.scm")

(let ((table (alist->hash-table '((b . 1) ("a" . 2) ((1 2) . 3) (b . 4)))))
  (hash-table-set! table 'b 5)
  (hash-table-delete! table "a")
  (hash-table-update! table "a" - (lambda () 6))
  (hash-table-update!/default table (list 1 2) square 0)
  (check-equal (hash-table->alist table) '((b . 5) ((1 2) . 9) ("a" . -6)))
  (check-equal (hash-table-fold table (lambda (key value sum) (+ value sum)) 0) 8)
  (check-error-message (hash-table-ref table 'missing) "key not found")
  (hash-table-clear! (hash-table-copy table))
  (check-equal (hash-table-size table) 3))

;; Custom equivalences
(let ((table (alist->hash-table '(("Key" . 1) ("KEY" . 2) ("other" . 3)) string-ci=?)))
  (hash-table-delete! table "OTHER")
  (hash-table-update! table "key" -)
  (check-equal (hash-table->alist table) '(("Key" . -1))))
(check-equal (hash-table-ref (alist->hash-table '((2 . two)) =) 2.0) 'two)
(check-equal (hash-table-ref (alist->hash-table '((1 . a) (2 . b)) = (lambda (key bound) 0)) 1) 'a)

;; Random operations on keys of every kind agree with a vector, across collections.
(define (make-key index)
  (case (modulo index 6)
    ((0) index)
    ((1) (+ index (expt 10 30)))
    ((2) (gensym))
    ((3) (box index))
    (else (list index))))

(define (check-random-operations same?)
  (let* ((key-count 600)
         (keys (vector-tabulate make-key key-count))
         (expected (make-vector key-count #f))
         (table (make-hash-table same?))
         (rng (make-rng 1)))
    (do ((step 0 (+ step 1))) ((= step 20000))
      (let ((index (rng-integer! rng key-count)) (choice (rng-integer! rng 200)))
        (check-equal (hash-table-ref/default table (vector-ref keys index) #f)
                     (vector-ref expected index))
        (when (< choice 90)
          (hash-table-delete! table (vector-ref keys index))
          (vector-set! keys index (make-key index))
          (vector-set! expected index #f))
        (when (> choice 45)
          (hash-table-set! table (vector-ref keys index) step)
          (vector-set! expected index step))
        (when (zero? (modulo step 3000)) (collect-garbage))
        (when (zero? choice) (make-list 300000))))
    (check-equal (hash-table-size table) (vector-count values expected))))

(check-random-operations eqv?)
(check-random-operations equal?)

;; Keys that are hashed by address survive copying and freezing.
(define (check-own-keys table)
  (check-equal (map (lambda (key) (hash-table-ref table key)) (hash-table-keys table)) (iota 100)))

(let ((table (alist->hash-table (map (lambda (index) (cons (list 'key) index)) (iota 100)) eq?)))
  (send (self) table)
  (for-each check-own-keys
            (list (recv) (freeze table) (thaw (freeze table)) (hash-table-copy (freeze table))))
  (check-equal (hash-table-exists? (freeze table) (car (hash-table-keys table))) #f)
  (check-raises read-only-error? (hash-table-set! (freeze table) 1 2)))

;; Memoization
(define fibonacci
  (memoize (lambda (index)
             (if (< index 2) index (+ (fibonacci (- index 1)) (fibonacci (- index 2)))))))
(check-equal (fibonacci 100) 354224848179261915075)
(let* ((get-ref (memoize (lambda (key) (make-ref)))) (ref (get-ref (list 1))) (parent (self)))
  (collect-garbage)
  (check-equal (get-ref (list 1)) ref)
  (spawn (lambda () (send parent (list (get-ref '(1)) (get-ref '(1))))))
  (let ((child-refs (recv)))
    (check-true (eq? (first child-refs) (second child-refs)))
    (check-true (not (eq? (first child-refs) ref)))))

(check-error-message (hash-table-ref 1 2) "hash-table-ref: expected a hash table")
(check-error-message (hash-table-set! 1 2 3) "hash-table-set!: expected a hash table")
(check-error-message (hash-table-delete! 1 2) "hash-table-delete!: expected a hash table")

;; The elements after a large one still distinguish keys.
(let* ((curve (make-vector 5000 1.5))
       (hashes (map (lambda (maturity) (hash (list curve (iota 5000) maturity))) (iota 100))))
  (check-equal (length (delete-duplicates hashes)) 100))

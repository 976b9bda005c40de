;;; SRFI 1: lists as sets. Long lists under a built-in equivalence are indexed by a hash table,
;;; which makes each operation linear.

(define (%should-index-list? same? items)
  (and (%get-equivalence-name same?) (> (length items) 16)))

(define (%index-list same? items)
  (let ((table (make-hash-table same?)))
    (for-each (lambda (item) (hash-table-set! table item #t)) items)
    table))

;; Returns a predicate that tests for membership in `items`.
(define (%make-membership-test same? items)
  (if (%should-index-list? same? items)
      (let ((table (%index-list same? items)))
        (lambda (item) (hash-table-ref/default table item #f)))
      (lambda (item) (member item items same?))))

;; Conses onto `set` each of `items` that is not yet in it.
(define (%adjoin-elements same? set items)
  (if (%should-index-list? same? items)
      (let ((table (%index-list same? set)))
        (fold (lambda (item set)
                (cond ((hash-table-ref/default table item #f) set)
                      (else (hash-table-set! table item #t) (cons item set))))
              set
              items))
      (fold (lambda (item set)
              (if (any (lambda (element) (same? element item)) set) set (cons item set)))
            set
            items)))

(define (%subset? same? left right) (every (%make-membership-test same? right) left))

;; Returns #t if each list is a subset of the next.
(define (lset<= same? . lists)
  (%every-adjacent? (lambda (left right) (%subset? same? left right)) lists))

;; Returns #t if the lists contain the same elements.
(define (lset= same? . lists)
  (let ((reversed-same? (if (%get-equivalence-name same?) same? (lambda (x y) (same? y x)))))
    (%every-adjacent? (lambda (left right)
                        (and (%subset? same? left right) (%subset? reversed-same? right left)))
                      lists)))

;; Adds to the front of `set` each of `items` that it lacks.
(define (lset-adjoin same? set . items) (%adjoin-elements same? set items))

;; Returns the union of the lists.
(define (lset-union same? . lists)
  (reduce (lambda (items set) (if (null? set) items (%adjoin-elements same? set items))) '() lists))

;; Returns the elements of `set` that are in every one of `lists`.
(define (lset-intersection same? set . lists)
  (fold (lambda (items set) (filter (%make-membership-test same? items) set)) set lists))

;; Returns the elements of `set` that are in none of `lists`.
(define (lset-difference same? set . lists)
  (fold (lambda (items set) (remove (%make-membership-test same? items) set)) set lists))

;; Returns the elements that are in an odd number of the lists.
(define (lset-xor same? . lists)
  (reduce (lambda (right left)
            (append-reverse (lset-difference same? left right) (lset-difference same? right left)))
          '()
          lists))

;; Returns two values: the elements of `set` that are in none of `lists`, and the others.
(define (lset-diff+intersection same? set . lists)
  (let ((contains? (%make-membership-test same? (concatenate lists))))
    (partition (lambda (item) (not (contains? item))) set)))

;; Linear-update variant of `lset-union`.
(define lset-union! lset-union)

;; Linear-update variant of `lset-intersection`.
(define lset-intersection! lset-intersection)

;; Linear-update variant of `lset-difference`.
(define lset-difference! lset-difference)

;; Linear-update variant of `lset-xor`.
(define lset-xor! lset-xor)

;; Linear-update variant of `lset-diff+intersection`.
(define lset-diff+intersection! lset-diff+intersection)

;;; SRFI 1: filtering, searching and deletion.

;; Returns the elements of `items` that satisfy `predicate`, in order.
(define (filter predicate items)
  (%collect-list ((items items (cdr items)))
                 (%end-of-list? filter items)
                 (item (car items))
                 (predicate item)))

;; Returns the elements of `items` that do not satisfy `predicate`, in order.
(define (remove predicate items)
  (%collect-list ((items items (cdr items)))
                 (%end-of-list? remove items)
                 (item (car items))
                 (not (predicate item))))

;; Returns two values: the elements of `items` that satisfy `predicate`, and the others.
(define (partition predicate items)
  (let loop ((items items) (accepted '()) (rejected '()))
    (cond ((%end-of-list? partition items) (values (reverse accepted) (reverse rejected)))
          ((predicate (car items)) (loop (cdr items) (cons (car items) accepted) rejected))
          (else (loop (cdr items) accepted (cons (car items) rejected))))))

;; Linear-update variant of `filter`.
(define filter! filter)

;; Linear-update variant of `remove`.
(define remove! remove)

;; Linear-update variant of `partition`.
(define partition! partition)

;; Returns the first tail of `items` whose car satisfies `predicate`, or #f.
(define (find-tail predicate items)
  (let loop ((items items))
    (cond ((%end-of-list? find-tail items) #f)
          ((predicate (car items)) items)
          (else (loop (cdr items))))))

;; Returns the first element of `items` that satisfies `predicate`, or #f.
(define (find predicate items)
  (let ((tail (find-tail predicate items)))
    (and tail (car tail))))

;; Returns the longest prefix of `items` whose elements satisfy `predicate`.
(define (take-while predicate items)
  (let loop ((items items))
    (if (or (%end-of-list? take-while items) (not (predicate (car items))))
        '()
        (cons (car items) (loop (cdr items))))))

;; Linear-update variant of `take-while`.
(define take-while! take-while)

;; Returns `items` without the longest prefix whose elements satisfy `predicate`.
(define (drop-while predicate items)
  (or (find-tail (lambda (item) (not (predicate item))) items) '()))

;; Returns two values: the longest prefix whose elements satisfy `predicate`, and the rest.
(define (span predicate items)
  (let ((prefix (take-while predicate items)))
    (values prefix (drop items (length prefix)))))

;; Returns two values: the elements before the first that satisfies `predicate`, and the rest.
(define (break predicate items) (span (lambda (item) (not (predicate item))) items))

;; Linear-update variant of `span`.
(define span! span)

;; Linear-update variant of `break`.
(define break! break)

;; Applies `predicate` across `lists` until its result is true (or false, if `stop-on` is #f), and
;; returns the last result. The call on the last elements is a tail call.
(define (%search-lists predicate lists stop-on)
  (let loop ((heads (%get-cars lists '())) (lists lists))
    (if heads
        (let* ((tails (%get-cdrs lists)) (next-heads (%get-cars tails '())))
          (if next-heads
              (let ((result (apply predicate heads)))
                (if (eq? (not result) (not stop-on)) result (loop next-heads tails)))
              (apply predicate heads)))
        (not stop-on))))

;; Returns the first true result of `predicate` on corresponding elements of the lists, or #f.
(define any
  (case-lambda
    ((predicate items)
     (and (not (%end-of-list? any items))
          (let loop ((head (car items)) (tail (cdr items)))
            (if (%end-of-list? any tail)
                (predicate head)
                (or (predicate head) (loop (car tail) (cdr tail)))))))
    ((predicate items . lists) (%search-lists predicate (cons items lists) #t))))

;; Returns #f if `predicate` fails on some corresponding elements of the lists; otherwise its last
;; result, or #t if a list is empty.
(define every
  (case-lambda
    ((predicate items)
     (or (%end-of-list? every items)
         (let loop ((head (car items)) (tail (cdr items)))
           (if (%end-of-list? every tail)
               (predicate head)
               (and (predicate head) (loop (car tail) (cdr tail)))))))
    ((predicate items . lists) (%search-lists predicate (cons items lists) #f))))

;; Returns the first index at which the elements of the lists satisfy `predicate`, or #f.
(define list-index
  (case-lambda
    ((predicate items)
     (let loop ((items items) (index 0))
       (cond ((%end-of-list? list-index items) #f)
             ((predicate (car items)) index)
             (else (loop (cdr items) (+ index 1))))))
    ((predicate items . lists)
     (let loop ((lists (cons items lists)) (index 0))
       (let ((heads (%get-cars lists '())))
         (and heads (if (apply predicate heads) index (loop (%get-cdrs lists) (+ index 1)))))))))

;; Returns `items` without the elements that equal `item`. `same?` defaults to `equal?`.
(define (delete item items #!optional (same? equal?))
  (remove (lambda (element) (same? item element)) items))

;; Linear-update variant of `delete`.
(define delete! delete)

;; Returns `items` with only the first of each group of equal elements. Takes linear time when
;; `same?` is `equal?` (the default), `eqv?`, `eq?` or `string=?`, and quadratic time otherwise.
(define (delete-duplicates items #!optional (same? equal?))
  (reverse (%adjoin-elements same? '() items)))

;; Linear-update variant of `delete-duplicates`.
(define delete-duplicates! delete-duplicates)

;; Returns `alist` without the entries whose key equals `key`. `same?` defaults to `equal?`.
(define (alist-delete key alist #!optional (same? equal?))
  (remove (lambda (entry) (same? key (car entry))) alist))

;; Linear-update variant of `alist-delete`.
(define alist-delete! alist-delete)

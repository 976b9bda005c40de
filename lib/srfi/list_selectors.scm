;;; SRFI 1: constructors, predicates, selectors, and append, zip and count.

;; Returns `(cons head tail)`.
(define (xcons tail head) (cons head tail))

;; Returns a list of `length` elements, where element i is `(procedure i)`, called in index order.
(define (list-tabulate length procedure)
  (%check-count 'list-tabulate length)
  (%collect-list ((index 0 (+ index 1))) (>= index length) (element (procedure index)) #t))

;; Returns a circular list of the arguments.
(define (circular-list item . items)
  (let ((result (cons item (list-copy items))))
    (set-cdr! (last-pair result) result)
    result))

;; Returns #t if `value` is a finite list that ends in the empty list.
(define proper-list? list?)

;; Returns #t if `value` is neither a proper nor a circular list.
(define (dotted-list? value) (not (or (list? value) (circular-list? value))))

;; Returns #t unless `value` is a pair.
(define (not-pair? value) (not (pair? value)))

;; Returns #t for the empty list and #f for a pair; raises otherwise.
(define (null-list? items) (%end-of-list? null-list? items))

;; Returns #t if `related?` holds for every two adjacent elements of `items`.
(define (%every-adjacent? related? items)
  (or (null? items) (and (every related? items (cdr items)) #t)))

;; Returns #t if the lists have the same length and corresponding elements satisfy `same?`.
(define (list= same? . lists)
  (%every-adjacent? (lambda (left right)
                      (and (= (length left) (length right)) (every same? left right)))
                    lists))

;; Returns the first element of `items`.
(define (first items) (car items))

;; Returns the second element of `items`.
(define (second items) (car (cdr items)))

;; Returns the third element of `items`.
(define (third items) (car (cdr (cdr items))))

;; Returns the fourth element of `items`.
(define (fourth items) (car (cdr (cdr (cdr items)))))

;; Returns the fifth element of `items`.
(define (fifth items) (list-ref items 4))

;; Returns the sixth element of `items`.
(define (sixth items) (list-ref items 5))

;; Returns the seventh element of `items`.
(define (seventh items) (list-ref items 6))

;; Returns the eighth element of `items`.
(define (eighth items) (list-ref items 7))

;; Returns the ninth element of `items`.
(define (ninth items) (list-ref items 8))

;; Returns the tenth element of `items`.
(define (tenth items) (list-ref items 9))

;; Returns two values: the car and the cdr of `pair`.
(define (car+cdr pair) (values (car pair) (cdr pair)))

;; Returns a new list of the first `count` elements of `items`.
(define list-head take)

;; Returns the last `count` elements of `items`, which share its structure.
(define (take-right items count)
  (%check-finite-list items)
  (let loop ((lead (drop items count)) (lag items))
    (if (pair? lead) (loop (cdr lead) (cdr lag)) lag)))

;; Returns a new list of all but the last `count` elements of `items`.
(define (drop-right items count)
  (let loop ((lead (drop items count)) (lag items))
    (if (pair? lead) (cons (car lag) (loop (cdr lead) (cdr lag))) '())))

;; Linear-update variant of `take`.
(define take! take)

;; Linear-update variant of `drop-right`.
(define drop-right! drop-right)

;; Returns two values: the first `count` elements of `items`, and the rest.
(define (split-at items count) (values (take items count) (drop items count)))

;; Linear-update variant of `split-at`.
(define split-at! split-at)

;; Returns the last element of the non-empty list `items`.
(define (last items) (car (last-pair items)))

;; Returns the length of `items`, or #f if it is circular.
(define (length+ items) (and (not (circular-list? items)) (length items)))

;; Concatenates the lists by modifying the last pair of each.
(define (append! . lists) (concatenate! lists))

;; Appends the elements of `lists`.
(define (concatenate lists) (reduce-right append '() lists))

;; Appends the elements of `lists` by modifying the last pair of each.
(define (concatenate! lists)
  (reduce-right (lambda (items tail)
                  (cond ((null? items) tail)
                        (else (set-cdr! (last-pair items) tail) items)))
                '()
                lists))

;; Linear-update variant of `reverse`.
(define reverse! reverse)

;; Linear-update variant of `append-reverse`.
(define append-reverse! append-reverse)

;; Returns the list of lists of corresponding elements.
(define (zip items . lists) (apply map list items lists))

;; Returns the list of the first elements of `rows`.
(define (unzip1 rows) (map car rows))

;; Returns two values: the lists of the first and of the second elements of `rows`.
(define (unzip2 rows) (values (map car rows) (map second rows)))

;; Returns three values: the first three columns of `rows`.
(define (unzip3 rows) (values (map car rows) (map second rows) (map third rows)))

;; Returns four values: the first four columns of `rows`.
(define (unzip4 rows)
  (values (map car rows) (map second rows) (map third rows) (map fourth rows)))

;; Returns five values: the first five columns of `rows`.
(define (unzip5 rows)
  (values (map car rows) (map second rows) (map third rows) (map fourth rows) (map fifth rows)))

;; Returns the number of positions at which the elements of the lists satisfy `predicate`.
(define count
  (case-lambda
    ((predicate items)
     (let loop ((items items) (total 0))
       (if (%end-of-list? count items)
           total
           (loop (cdr items) (if (predicate (car items)) (+ total 1) total)))))
    ((predicate items . lists) (length (apply filter-map predicate items lists)))))

;; Returns `alist` extended with an entry for `key` and `value`.
(define (alist-cons key value alist) (cons (cons key value) alist))

;; Returns a copy of `alist` with new entry pairs.
(define (alist-copy alist)
  (map (lambda (entry) (if (pair? entry) (cons (car entry) (cdr entry)) entry)) alist))

;;; SRFI 1: folds, unfolds and maps.

;; Folds `(combine element ... state)` over the lists from the left, starting from `initial`.
(define fold
  (case-lambda
    ((combine initial items)
     (let loop ((state initial) (items items))
       (if (%end-of-list? fold items)
           state
           (loop (combine (car items) state) (cdr items)))))
    ((combine initial left right)
     (let loop ((state initial) (left left) (right right))
       (if (or (%end-of-list? fold left) (%end-of-list? fold right))
           state
           (loop (combine (car left) (car right) state) (cdr left) (cdr right)))))
    ((combine initial items . lists)
     (let loop ((state initial) (lists (cons items lists)))
       (let ((arguments (%get-cars lists (list state))))
         (if arguments (loop (apply combine arguments) (%get-cdrs lists)) state))))))

;; Folds `(combine state element ...)` over the lists from the left, starting from `initial`.
(define fold-left
  (case-lambda
    ((combine initial items)
     (let loop ((state initial) (items items))
       (if (%end-of-list? fold-left items)
           state
           (loop (combine state (car items)) (cdr items)))))
    ((combine initial items . lists)
     (fold (lambda (row state) (apply combine state row)) initial (apply zip items lists)))))

;; Folds `(combine element ... state)` over the lists from the right, starting from `initial`.
(define fold-right
  (case-lambda
    ((combine initial items)
     (let loop ((items items))
       (if (%end-of-list? fold-right items)
           initial
           (combine (car items) (loop (cdr items))))))
    ((combine initial items . lists)
     (fold-right (lambda (row state) (apply combine (append row (list state))))
                 initial
                 (apply zip items lists)))))

;; As `fold`, but passes the successive tails of the lists instead of their elements.
(define (pair-fold combine initial items . lists)
  (let loop ((state initial) (lists (cons items lists)))
    (if (any null-list? lists)
        state
        (let ((tails (%get-cdrs lists)))
          (loop (apply combine (append lists (list state))) tails)))))

;; As `fold-right`, but passes the successive tails of the lists instead of their elements.
(define (pair-fold-right combine initial items . lists)
  (let loop ((lists (cons items lists)))
    (if (any null-list? lists)
        initial
        (apply combine (append lists (list (loop (%get-cdrs lists))))))))

;; As `fold`, starting from the first element of `items`. Returns `identity` for the empty list.
(define (reduce combine identity items)
  (if (%end-of-list? reduce items) identity (fold combine (car items) (cdr items))))

;; As `fold-right`, starting from the last element. Returns `identity` for the empty list.
(define (reduce-right combine identity items) (reduce combine identity (reverse items)))

;; Returns the list of `(mapper seed)` for `seed`, `(successor seed)`, ... until `(stop? seed)`.
;; The optional `make-tail` maps the final seed to the tail of the list.
(define (unfold stop? mapper successor seed #!optional make-tail)
  (let loop ((seed seed))
    (if (stop? seed)
        (if make-tail (make-tail seed) '())
        (let ((head (mapper seed)))
          (cons head (loop (successor seed)))))))

;; As `unfold`, but builds the list from right to left onto the optional `tail`.
(define (unfold-right stop? mapper successor seed #!optional (tail '()))
  (let loop ((seed seed) (result tail))
    (if (stop? seed)
        result
        (let ((head (mapper seed)))
          (loop (successor seed) (cons head result))))))

;; Maps `procedure` over the lists and appends the results.
(define append-map
  (case-lambda
    ((procedure items) (concatenate (map procedure items)))
    ((procedure items . lists) (concatenate (apply map procedure items lists)))))

;; Linear-update variant of `append-map`.
(define append-map! append-map)

;; Stores the elements of `source` into the pairs of `target`, and returns `target`.
(define (%overwrite-list! target source)
  (do ((pair target (cdr pair)) (source source (cdr source))) ((null? source) target)
    (set-car! pair (car source))))

;; As `map`, but stores the results into `items`.
(define (map! procedure items . lists)
  (%overwrite-list! items (apply map procedure items lists)))

;; The same as `map`, which always calls `procedure` from left to right.
(define map-in-order map)

;; As `for-each`, but passes the successive tails of the lists instead of their elements.
(define (pair-for-each procedure items . lists)
  (let loop ((lists (cons items lists)))
    (unless (any null-list? lists)
      (let ((tails (%get-cdrs lists)))
        (apply procedure lists)
        (loop tails)))))

;; As `map`, but keeps only the results that are not #f.
(define filter-map
  (case-lambda
    ((procedure items)
     (%collect-list ((items items (cdr items)))
                    (%end-of-list? filter-map items)
                    (result (procedure (car items)))
                    result))
    ((procedure items . lists) (remove not (apply map procedure items lists)))))

;;; SRFI 132 and `sort`. Every sort is stable and takes O(n log n) time.

(define (%insertion-sort! less? vector start end)
  (do ((next (+ start 1) (+ next 1))) ((>= next end))
    (let ((element (vector-ref vector next)))
      (let shift ((index next))
        (if (and (> index start) (less? element (vector-ref vector (- index 1))))
            (begin
              (vector-set! vector index (vector-ref vector (- index 1)))
              (shift (- index 1)))
            (vector-set! vector index element))))))

(define (%merge-ranges! less? target offset left left-start left-end right right-start right-end)
  (let loop ((offset offset) (left-index left-start) (right-index right-start))
    (cond ((>= left-index left-end) (vector-copy! target offset right right-index right-end))
          ((>= right-index right-end) (vector-copy! target offset left left-index left-end))
          (else
           (let ((left-element (vector-ref left left-index))
                 (right-element (vector-ref right right-index)))
             (if (less? right-element left-element)
                 (begin
                   (vector-set! target offset right-element)
                   (loop (+ offset 1) left-index (+ right-index 1)))
                 (begin
                   (vector-set! target offset left-element)
                   (loop (+ offset 1) (+ left-index 1) right-index))))))))

;; Sorts [`start`, `end`) of `target`. `scratch` must hold the same elements in that range.
(define (%merge-sort! less? target scratch start end)
  (if (<= (- end start) 8)
      (%insertion-sort! less? target start end)
      (let ((middle (quotient (+ start end) 2)))
        (%merge-sort! less? scratch target start middle)
        (%merge-sort! less? scratch target middle end)
        (%merge-ranges! less? target start scratch start middle scratch middle end))))

;; Sorts all of `vector` in place, and returns it.
(define (%sort-vector! less? vector)
  (unless (procedure? less?) (%raise-argument-error 'sort "a comparison procedure" less?))
  (unless (and (or (eq? less? <) (eq? less? >)) (%sort-numbers! vector (eq? less? >)))
    (%merge-sort! less? vector (vector-copy vector) 0 (vector-length vector)))
  vector)

;; Returns a sorted copy of `sequence`, which is a list, a vector or an f64vector. Stable.
(define (sort sequence less?)
  (cond ((vector? sequence) (vector-sort less? sequence))
        ((list? sequence) (list-sort less? sequence))
        ((f64vector? sequence)
         (vector->f64vector (%sort-vector! less? (f64vector->vector sequence))))
        (else (%raise-argument-error 'sort "a list, vector or f64vector as argument 1" sequence))))

;; Sorts `sequence`, which is a list, a vector or an f64vector, in place, and returns it.
(define (sort! sequence less?)
  (let ((sorted (sort sequence less?)))
    (cond ((vector? sequence) (vector-copy! sequence 0 sorted))
          ((f64vector? sequence) (f64vector-copy! sequence 0 sorted))
          (else (%overwrite-list! sequence sorted)))
    sequence))

;; Returns the elements of `items` in ascending order of `less?`.
(define (list-sort less? items) (vector->list (%sort-vector! less? (list->vector items))))

;; The same as `list-sort`.
(define (list-stable-sort less? items) (list-sort less? items))

;; Linear-update variant of `list-sort`.
(define (list-sort! less? items) (list-sort less? items))

;; Linear-update variant of `list-stable-sort`.
(define (list-stable-sort! less? items) (list-sort less? items))

;; Returns a sorted copy of `vector`, or of its range [start, end).
(define (vector-sort less? vector . range) (%sort-vector! less? (apply vector-copy vector range)))

;; The same as `vector-sort`.
(define (vector-stable-sort less? vector . range) (apply vector-sort less? vector range))

;; Sorts `vector`, or its range [start, end), in place.
(define (vector-sort! less? vector . range)
  (vector-copy! vector (%optional-argument range 0) (apply vector-sort less? vector range)))

;; The same as `vector-sort!`.
(define (vector-stable-sort! less? vector . range) (apply vector-sort! less? vector range))

;; Returns #t if no element of `items` is less than its predecessor.
(define (list-sorted? less? items) (vector-sorted? less? (list->vector items)))

;; Returns #t if no element of `vector`, or of its range [start, end), is less than its predecessor.
(define (vector-sorted? less? vector . range)
  (%let-range (start end) (vector-sorted? range (vector-length vector))
    (let loop ((index (+ start 1)))
      (or (>= index end)
          (and (not (less? (vector-ref vector index) (vector-ref vector (- index 1))))
               (loop (+ index 1)))))))

;; Merges the sorted lists `left` and `right`. Of equal elements, those of `left` come first.
(define (list-merge less? left right)
  (let loop ((left left) (right right) (merged '()))
    (cond ((null? left) (append-reverse merged right))
          ((null? right) (append-reverse merged left))
          ((less? (car right) (car left)) (loop left (cdr right) (cons (car right) merged)))
          (else (loop (cdr left) right (cons (car left) merged))))))

;; Linear-update variant of `list-merge`.
(define (list-merge! less? left right) (list-merge less? left right))

;; Merges the sorted vectors `left` and `right` into a new vector. `ranges` are the optional start
;; and end of `left`, then of `right`.
(define (vector-merge less? left right . ranges)
  (let ((right-range (if (> (length ranges) 2) (cddr ranges) '())))
    (%let-range (left-start left-end) (vector-merge ranges (vector-length left))
      (%let-range (right-start right-end) (vector-merge right-range (vector-length right))
        (let ((result (make-vector (+ (- left-end left-start) (- right-end right-start)))))
          (%merge-ranges! less? result 0 left left-start left-end right right-start right-end)
          result)))))

;; As `vector-merge`, but stores into `target`. `indexes` are the optional offset in `target` and
;; then the ranges.
(define (vector-merge! less? target left right . indexes)
  (vector-copy! target
                (%optional-argument indexes 0)
                (apply vector-merge less? left right (if (pair? indexes) (cdr indexes) '()))))

;; Returns `items` with only the first of each run of adjacent elements that satisfy `same?`.
(define (list-delete-neighbor-dups same? items)
  (reverse (fold (lambda (item kept)
                   (if (and (pair? kept) (same? (car kept) item)) kept (cons item kept)))
                 '()
                 items)))

;; Linear-update variant of `list-delete-neighbor-dups`.
(define (list-delete-neighbor-dups! same? items) (list-delete-neighbor-dups same? items))

;; As `list-delete-neighbor-dups`, for `vector` or its range [start, end).
(define (vector-delete-neighbor-dups same? vector . range)
  (list->vector (list-delete-neighbor-dups same? (apply vector->list vector range))))

;; As `vector-delete-neighbor-dups`, but packs the result in place and returns its end index.
(define (vector-delete-neighbor-dups! same? vector . range)
  (let ((kept (apply vector-delete-neighbor-dups same? vector range))
        (start (%optional-argument range 0)))
    (vector-copy! vector start kept)
    (+ start (vector-length kept))))

;; Returns the median of `vector`, or `default` if it is empty. For an even length, applies the
;; optional `average` (the arithmetic mean by default) to the two middle elements.
(define (vector-find-median less? vector default . average)
  (apply vector-find-median! less? (vector-copy vector) default average))

;; As `vector-find-median`, and leaves `vector` sorted.
(define (vector-find-median! less? vector default . average)
  (vector-sort! less? vector)
  (let* ((size (vector-length vector)) (middle (quotient size 2)))
    (cond ((= size 0) default)
          ((odd? size) (vector-ref vector middle))
          (else ((%optional-argument average (lambda (low high) (/ (+ low high) 2)))
                 (vector-ref vector (- middle 1))
                 (vector-ref vector middle))))))

;; Returns the element of zero-based `rank` in sorted order of `vector` or its range [start, end).
(define (vector-select! less? vector rank . range)
  (vector-ref (apply vector-sort less? vector range) rank))

;; Moves the `count` smallest elements of `vector`, or of its range [start, end), to the front.
(define (vector-separate! less? vector count . range) (apply vector-sort! less? vector range))

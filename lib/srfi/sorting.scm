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

;; Raises if `vector` has a NaN that `less?` does not order, and another number.
(define (%check-nan-order less? vector)
  (define (find-number nan-expected?)
    (vector-any (lambda (value) (and (number? value) (eq? (nan? value) nan-expected?) value))
                vector))
  (let* ((nan (find-number #t)) (other (and nan (find-number #f))))
    (when (and other (eq? (not (less? nan other)) (not (less? other nan))))
      (error "sort: the comparison procedure does not order NaN; remove it or test for it"))))

(define (%are-ordered? less? vector left-index right-index)
  (let ((left (vector-ref vector left-index)) (right (vector-ref vector right-index)))
    (or (less? left right) (less? right left))))

;; Returns whether `less?` operates on a NaN when it compares `left` and `right`. The calls are
;; repeated, because a context switch can also end a watch.
(define (%compares-nan? less? left right)
  (let retry ((attempt-count 4))
    (or (= attempt-count 0)
        (let ((watch (%start-nan-watch!)))
          (less? left right)
          (less? right left)
          (and (not (%is-nan-watch-clear? watch)) (retry (- attempt-count 1)))))))

;; Returns the index of an element that is ordered with another, or #f. If all neighbors are tied
;; and a key is NaN, any pair may be the ordered one, so this tries all pairs, or raises if there
;; are too many. Otherwise a sample suffices: only an inconsistent `less?` can order a pair.
(define (%find-ordered-element less? vector)
  (define size (vector-length vector))
  (define (search-pairs get-partner)
    (let loop ((index 0))
      (and (< index size)
           (if (%are-ordered? less? vector index (modulo (get-partner index) size))
               index
               (loop (+ index 1))))))
  (define (search-distances)
    (any (lambda (distance) (search-pairs (lambda (index) (+ index distance))))
         (iota (- (quotient size 2) 1) 2)))
  (define (search-sample)
    (let ((pivot (%find-fewest-nans vector)) (generator (make-rng size)))
      (or (search-pairs (lambda (index) pivot))
          (any (lambda (round) (search-pairs (lambda (index) (rng-integer! generator size))))
               (iota (max 6 (quotient 8192 size)))))))
  (define (has-nan-key?)
    (let loop ((index 1))
      (and (< index size)
           (or (%compares-nan? less? (vector-ref vector (- index 1)) (vector-ref vector index))
               (loop (+ index 1))))))
  (cond ((< size 2) #f)
        ((search-pairs (lambda (index) (+ index 1))))
        ((<= size 128) (search-distances))
        ((not (has-nan-key?)) (search-sample))
        ((<= size 2048) (search-distances))
        (else (error "sort: the keys are NaN or tied, so the order is unknown; remove the NaNs"))))

(define (%find-fewest-nans vector)
  (let loop ((index 0) (best-index 0) (best-count +inf.0))
    (if (or (= index (vector-length vector)) (= best-count 0))
        best-index
        (let ((nan-count (%count-nans (vector-ref vector index))))
          (if (< nan-count best-count)
              (loop (+ index 1) index nan-count)
              (loop (+ index 1) best-index best-count))))))

;; Returns whether two elements without a NaN key are out of order, however many keys `less?` has.
;; `maxima` holds the earlier ones that no later one is known to equal or exceed.
(define (%has-inversion-across-nans? less? vector)
  (let loop ((index 0) (maxima '()))
    (and (< index (vector-length vector))
         (let ((element (vector-ref vector index)))
           (define (is-above? other) (and (less? element other) (not (less? other element))))
           (define (is-unordered? other)
             (and (not (less? other element)) (%compares-nan? less? other element)))
           (cond ((any is-above? maxima) #t)
                 ((%compares-nan? less? element element) (loop (+ index 1) maxima))
                 (else (loop (+ index 1) (cons element (filter is-unordered? maxima)))))))))

;; An inconsistent comparison can hide an inversion from every linear scan, so this compares all
;; pairs, if there are few.
(define (%has-hidden-inversion? less? vector)
  (and (<= (vector-length vector) 16)
       (let loop ((earlier 0) (later 2))
         (cond ((>= later (vector-length vector)) #f)
               ((= (+ earlier 1) later) (loop 0 (+ later 1)))
               (else (let ((left (vector-ref vector earlier)) (right (vector-ref vector later)))
                       (or (and (less? right left) (not (less? left right)))
                           (loop (+ earlier 1) later))))))))

;; An element whose key is NaN is tied with every other, so comparing neighbors misses a pair that
;; is out of order around it. This compares each element with the extreme of those before it.
(define (%has-inversion? less? vector)
  (define-syntax scan
    (syntax-rules ()
      ((_ start step end (extreme element) advances? retreats?)
       (let loop ((index (+ start step)) (extreme (vector-ref vector start)))
         (and (not (= index end))
              (let ((element (vector-ref vector index)))
                (if advances?
                    (loop (+ index step) element)
                    (or retreats? (loop (+ index step) extreme)))))))))
  (let* ((start (%find-ordered-element less? vector)) (watch (%start-nan-watch!)))
    (and start
         (or (scan start 1 (vector-length vector) (high next) (less? high next) (less? next high))
             (scan start -1 -1 (low next) (less? next low) (less? low next))
             (and (not (%is-nan-watch-clear? watch)) (%has-inversion-across-nans? less? vector))
             (%has-hidden-inversion? less? vector)))))

;; Returns `vector`, the result of a sort or merge, or raises if it is not in order.
(define (%check-order less? vector)
  (%check-nan-order less? vector)
  (when (%has-inversion? less? vector)
    (error (string-append "sort: the result is out of order, because a key is NaN, the comparison "
                          "procedure is inconsistent or a merged sequence was not sorted")))
  vector)

;; Sorts a range of all fixnums or all floats in ascending order. Returns #f for any other range.
(define (%sort-numbers! vector start end)
  (let ((boundary (%sort-or-split-numbers! vector start end)))
    (and boundary
         (or (= boundary end)
             (and (%sort-numbers! vector start boundary) (%sort-numbers! vector boundary end))))))

;; Sorts all of `vector` in place, and returns it.
(define (%sort-vector! less? vector)
  (unless (procedure? less?) (%raise-argument-error 'sort "a comparison procedure" less?))
  (if (and (or (eq? less? <) (eq? less? >)) (%sort-numbers! vector 0 (vector-length vector)))
      (when (eq? less? >) (vector-reverse! vector))
      (begin (%merge-sort! less? vector (vector-copy vector) 0 (vector-length vector))
             (%check-order less? vector)))
  vector)

;; Returns a sorted copy of `numbers`.
(define (%sort-f64vector less? numbers)
  (let ((copy (and (eq? less? <) (f64vector-copy numbers))))
    (if (and copy (%sort-numbers! copy 0 (f64vector-length copy)))
        copy
        (vector->f64vector (%sort-vector! less? (f64vector->vector numbers))))))

;; Returns a sorted copy of `sequence`, which is a list, a vector or an f64vector. Stable.
(define (sort sequence less?)
  (cond ((vector? sequence) (vector-sort less? sequence))
        ((list? sequence) (list-sort less? sequence))
        ((f64vector? sequence) (%sort-f64vector less? sequence))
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
(define list-stable-sort list-sort)

;; Linear-update variant of `list-sort`.
(define list-sort! list-sort)

;; Linear-update variant of `list-stable-sort`.
(define list-stable-sort! list-sort)

;; Returns a sorted copy of `vector`, or of its range [start, end).
(define (vector-sort less? vector #!optional (start 0) (end (vector-length vector)))
  (%sort-vector! less? (vector-copy vector start end)))

;; The same as `vector-sort`.
(define vector-stable-sort vector-sort)

;; Sorts `vector`, or its range [start, end), in place.
(define (vector-sort! less? vector #!optional (start 0) (end (vector-length vector)))
  (vector-copy! vector start (vector-sort less? vector start end)))

;; The same as `vector-sort!`.
(define vector-stable-sort! vector-sort!)

;; Returns #t if no element of `items` is less than an earlier one.
(define (list-sorted? less? items) (vector-sorted? less? (list->vector items)))

;; Returns #t if no element of `vector`, or of its range [start, end), is less than an earlier one.
(define (vector-sorted? less? vector #!optional (start 0) (end (vector-length vector)))
  (%check-range 'vector-sorted? start end (vector-length vector))
  (let loop ((index (+ start 1)))
    (if (>= index end)
        (not (%has-inversion? less? (vector-copy vector start end)))
        (and (not (less? (vector-ref vector index) (vector-ref vector (- index 1))))
             (loop (+ index 1))))))

;; Merges the sorted lists `left` and `right`. Of equal elements, those of `left` come first.
(define (list-merge less? left right)
  (vector->list (vector-merge less? (list->vector left) (list->vector right))))

;; Linear-update variant of `list-merge`.
(define list-merge! list-merge)

;; Merges the sorted vectors `left` and `right`, or the given ranges of them, into a new vector.
(define (vector-merge less? left right
                      #!optional (left-start 0) (left-end (vector-length left))
                      (right-start 0) (right-end (vector-length right)))
  (%check-range 'vector-merge left-start left-end (vector-length left))
  (%check-range 'vector-merge right-start right-end (vector-length right))
  (let ((result (make-vector (+ (- left-end left-start) (- right-end right-start)))))
    (%merge-ranges! less? result 0 left left-start left-end right right-start right-end)
    (%check-order less? result)))

;; As `vector-merge`, but stores the result into `target` at `offset`.
(define (vector-merge! less? target left right
                       #!optional (offset 0) (left-start 0) (left-end (vector-length left))
                       (right-start 0) (right-end (vector-length right)))
  (vector-copy! target
                offset
                (vector-merge less? left right left-start left-end right-start right-end)))

;; Returns `items` with only the first of each run of adjacent elements that satisfy `same?`.
(define (list-delete-neighbor-dups same? items)
  (reverse (fold (lambda (item kept)
                   (if (and (pair? kept) (same? (car kept) item)) kept (cons item kept)))
                 '()
                 items)))

;; Linear-update variant of `list-delete-neighbor-dups`.
(define list-delete-neighbor-dups! list-delete-neighbor-dups)

;; As `list-delete-neighbor-dups`, for `vector` or its range [start, end).
(define (vector-delete-neighbor-dups same? vector #!optional (start 0) (end (vector-length vector)))
  (list->vector (list-delete-neighbor-dups same? (vector->list vector start end))))

;; As `vector-delete-neighbor-dups`, but packs the result in place and returns its end index.
(define (vector-delete-neighbor-dups! same? vector
                                      #!optional (start 0) (end (vector-length vector)))
  (let ((kept (vector-delete-neighbor-dups same? vector start end)))
    (vector-copy! vector start kept)
    (+ start (vector-length kept))))

;; Returns the median of `vector`, or `default` if it is empty. For an even length, applies the
;; optional `average` (the arithmetic mean by default) to the two middle elements.
(define (vector-find-median less? vector default #!optional average)
  (vector-find-median! less? (vector-copy vector) default average))

;; As `vector-find-median`, and leaves `vector` sorted.
(define (vector-find-median! less? vector default #!optional average)
  (vector-sort! less? vector)
  (let* ((size (vector-length vector)) (middle (quotient size 2)))
    (cond ((= size 0) default)
          ((odd? size) (vector-ref vector middle))
          (else (let ((low (vector-ref vector (- middle 1))) (high (vector-ref vector middle)))
                  (if average (average low high) (/ (+ low high) 2)))))))

;; Returns the element of zero-based `rank` in sorted order of `vector` or its range [start, end).
(define (vector-select! less? vector rank #!optional (start 0) (end (vector-length vector)))
  (vector-ref (vector-sort less? vector start end) rank))

;; Moves the `count` smallest elements of `vector`, or of its range [start, end), to the front.
(define (vector-separate! less? vector count #!optional (start 0) (end (vector-length vector)))
  (vector-sort! less? vector start end))

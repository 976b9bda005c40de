;;; SRFI 27. A random source is a generator from `make-rng`, or `default-random-source`.

;; Draws an exact integer that is uniform in [0, `bound`).
(define (rng-integer! rng bound)
  (or (%rng-fixnum! rng bound) (%draw-bignum! rng bound)))

(define (%draw-bits! rng bit-count)
  (if (<= bit-count 60)
      (%rng-fixnum! rng (arithmetic-shift 1 bit-count))
      (let* ((low-count (quotient bit-count 2))
             (low (%draw-bits! rng low-count)))
        (+ low (arithmetic-shift (%draw-bits! rng (- bit-count low-count)) low-count)))))

(define (%draw-bignum! rng bound)
  (unless (and (exact-integer? bound) (positive? bound))
    (%raise-argument-error 'rng-integer! "a positive exact integer" bound))
  (let ((candidate (%draw-bits! rng (integer-length bound))))
    (if (< candidate bound) candidate (%draw-bignum! rng bound))))

;; Names the source of `random-integer` and `random-real`. Each process has its own stream, and a
;; task has the same one when it is rerun. Seeding it also seeds later tasks and children.
(define default-random-source '%default-random-source)

(define (%call-seeded seed thunk)
  (when seed (%seed-default-rng! seed))
  (thunk))

(define (%get-source-rng source)
  (if (eq? source default-random-source) (%default-rng) source))

;; Draws an exact integer that is uniform in [0, `bound`) from `default-random-source`.
(define (random-integer bound) (rng-integer! (%default-rng) bound))

;; Draws a float that is uniform in (0, 1) from `default-random-source`.
(define (random-real) (rng-uniform! (%default-rng)))

;; Returns a random source, always in the same initial state.
(define (make-random-source) (make-rng 0))

;; Returns whether `value` is a random source.
(define (random-source? value) (or (rng? value) (eq? value default-random-source)))

;; Returns the state of `source`, which `write` and `read` preserve.
(define (random-source-state-ref source) (%rng-state (%get-source-rng source)))

;; Restores a `state` from `random-source-state-ref`.
(define (random-source-state-set! source state) (%set-rng-state! (%get-source-rng source) state))

;; Puts `source` in an unpredictable state.
(define (random-source-randomize! source)
  (random-source-pseudo-randomize! source (current-jiffy) (%draw-bits! (%default-rng) 60)))

;; Splits a non-negative integer of more than 60 bits into a list of 60-bit digits.
(define (%convert-source-index index)
  (let loop ((index index) (digits '()))
    (cond ((> (integer-length index) 60)
           (loop (arithmetic-shift index -60) (cons (bitwise-and index #xfffffffffffffff) digits)))
          ((null? digits) index)
          (else (cons index digits)))))

;; Puts `source` at the start of the stream that the integers `seed` and `stream` select.
(define (random-source-pseudo-randomize! source seed stream)
  (random-source-state-set!
   source
   (%rng-state (make-rng (%convert-source-index seed) (%convert-source-index stream)))))

;; Returns a procedure like `random-integer` that draws from `source`.
(define (random-source-make-integers source)
  (lambda (bound) (rng-integer! (%get-source-rng source) bound)))

;; Returns a procedure like `random-real` that draws from `source`. With an exact `unit` in (0, 1),
;; the results are exact and spaced at most `unit` apart.
(define (random-source-make-reals source #!optional unit)
  (when (and unit (not (< 0 unit 1)))
    (%raise-argument-error 'random-source-make-reals "a unit in (0, 1)" unit))
  (if (and unit (exact? unit))
      (let ((step-count (ceiling (/ unit))))
        (lambda () (/ (+ 1 (rng-integer! (%get-source-rng source) (- step-count 1))) step-count)))
      (lambda () (rng-uniform! (%get-source-rng source)))))

;;; SRFI 151: the operations that derive from and, ior, xor, not and shift. Bit 0 is the least
;;; significant, and a field is the bits [start, end).

;; Returns the bitwise equivalence of the integers.
(define (bitwise-eqv . integers)
  (fold (lambda (integer result) (bitwise-not (bitwise-xor result integer))) -1 integers))

;; Returns the complement of `(bitwise-and left right)`.
(define (bitwise-nand left right) (bitwise-not (bitwise-and left right)))

;; Returns the complement of `(bitwise-ior left right)`.
(define (bitwise-nor left right) (bitwise-not (bitwise-ior left right)))

;; Returns the bitwise and of the complement of `left` with `right`.
(define (bitwise-andc1 left right) (bitwise-and (bitwise-not left) right))

;; Returns the bitwise and of `left` with the complement of `right`.
(define (bitwise-andc2 left right) (bitwise-and left (bitwise-not right)))

;; Returns the bitwise or of the complement of `left` with `right`.
(define (bitwise-orc1 left right) (bitwise-ior (bitwise-not left) right))

;; Returns the bitwise or of `left` with the complement of `right`.
(define (bitwise-orc2 left right) (bitwise-ior left (bitwise-not right)))

;; Takes each bit from `when-set` where `mask` has a 1, and from `when-clear` elsewhere.
(define (bitwise-if mask when-set when-clear)
  (bitwise-ior (bitwise-and mask when-set) (bitwise-andc1 mask when-clear)))

;; Returns #t if bit `index` of `integer` is 1.
(define (bit-set? index integer)
  (%check-count 'bit-set? index)
  (odd? (arithmetic-shift integer (- index))))

;; Returns `integer` with bit `index` set to 1 if `set?` is true, and to 0 otherwise.
(define (copy-bit index integer set?)
  (if (eq? (bit-set? index integer) (and set? #t))
      integer
      (bitwise-xor integer (arithmetic-shift 1 index))))

;; Returns `integer` with the bits at the indexes `left` and `right` exchanged.
(define (bit-swap left right integer)
  (copy-bit right (copy-bit left integer (bit-set? right integer)) (bit-set? left integer)))

;; Returns #t if any bit of `mask` is 1 in `integer`.
(define (any-bit-set? mask integer) (not (zero? (bitwise-and mask integer))))

;; Returns #t if every bit of `mask` is 1 in `integer`.
(define (every-bit-set? mask integer) (= mask (bitwise-and mask integer)))

;; Returns the index of the lowest 1 bit of `integer`, or -1 for zero.
(define (first-set-bit integer) (- (integer-length (bitwise-and integer (- integer))) 1))

(define (%make-field-mask start end)
  (%check-range 'bit-field start end end)
  (- (arithmetic-shift 1 end) (arithmetic-shift 1 start)))

;; Returns the field of `integer`, shifted down to bit 0.
(define (bit-field integer start end)
  (arithmetic-shift (bitwise-and integer (%make-field-mask start end)) (- start)))

;; Returns #t if any bit in the field of `integer` is 1.
(define (bit-field-any? integer start end) (any-bit-set? (%make-field-mask start end) integer))

;; Returns #t if every bit in the field of `integer` is 1.
(define (bit-field-every? integer start end) (every-bit-set? (%make-field-mask start end) integer))

;; Returns `integer` with every bit in the field set to 0.
(define (bit-field-clear integer start end) (bitwise-andc2 integer (%make-field-mask start end)))

;; Returns `integer` with every bit in the field set to 1.
(define (bit-field-set integer start end) (bitwise-ior integer (%make-field-mask start end)))

;; Returns `target` with its field replaced by the low bits of `source`.
(define (bit-field-replace target source start end)
  (bit-field-replace-same target (arithmetic-shift source start) start end))

;; Returns `target` with its field replaced by the same field of `source`.
(define (bit-field-replace-same target source start end)
  (bitwise-if (%make-field-mask start end) source target))

;; Returns `integer` with its field rotated `count` bits toward the most significant end.
(define (bit-field-rotate integer count start end)
  (if (= start end)
      integer
      (let* ((width (- end start))
             (count (modulo count width))
             (field (bit-field integer start end)))
        (bit-field-replace
         integer
         (bitwise-ior (arithmetic-shift field count) (arithmetic-shift field (- count width)))
         start
         end))))

;; Returns `integer` with the bits of its field in reverse order.
(define (bit-field-reverse integer start end)
  (let ((field (bits->list (bit-field integer start end) (- end start))))
    (bit-field-replace integer (list->bits (reverse field)) start end)))

;; Returns the bits of `integer` as a list of booleans, bit 0 first, of the optional `length`.
(define (bits->list integer #!optional (length (integer-length integer)))
  (vector->list (bits->vector integer length)))

;; Returns the bits of `integer` as a vector of booleans, bit 0 first, of the optional `length`.
(define (bits->vector integer #!optional (length (integer-length integer)))
  (let ((digits (number->string (copy-bit length (bit-field integer 0 length) #t) 2)))
    (vector-tabulate (lambda (index) (eqv? (string-ref digits (- length index)) #\1)) length)))

;; Returns the integer whose bits are the list `booleans`, bit 0 first.
(define (list->bits booleans)
  (let ((digits (fold (lambda (set? digits) (cons (if set? #\1 #\0) digits)) '() booleans)))
    (string->number (list->string (cons #\0 digits)) 2)))

;; Returns the integer whose bits are the vector `booleans`, bit 0 first.
(define (vector->bits booleans) (list->bits (vector->list booleans)))

;; Returns the integer whose bits are the arguments, bit 0 first.
(define (bits . booleans) (list->bits booleans))

;; Folds `(combine boolean state)` over the bits of `integer` from bit 0, starting from `initial`.
(define (bitwise-fold combine initial integer) (fold combine initial (bits->list integer)))

;; Calls `procedure` on each bit of `integer` as a boolean, from bit 0.
(define (bitwise-for-each procedure integer) (for-each procedure (bits->list integer)))

;; Returns the integer whose bits, from bit 0, are `(unfold stop? mapper successor seed)`.
(define (bitwise-unfold stop? mapper successor seed)
  (list->bits (unfold stop? mapper successor seed)))

;; Returns a thunk that yields the successive bits of `integer` as booleans, without end.
(define (make-bitwise-generator integer)
  (let ((state (list integer)))
    (lambda ()
      (let ((remaining (car state)))
        (set-car! state (arithmetic-shift remaining -1))
        (odd? remaining)))))

;; Bitwise operations: CRC-32 of the output of a generator that has top-level state.
(define state 1)

(define (draw-byte!)
  (set! state (modulo (+ (* state 1103515245) 12345) 2147483648))
  (bitwise-and (arithmetic-shift state -16) 255))

(define (compute-table-entry byte)
  (do ((bit 0 (+ bit 1))
       (entry byte (bitwise-xor (arithmetic-shift entry -1) (if (odd? entry) #xedb88320 0))))
      ((= bit 8) entry)))

(define (run-kernel byte-count)
  (let ((table (vector-map compute-table-entry (list->vector (iota 256)))))
    (do ((index 0 (+ index 1))
         (crc #xffffffff
              (bitwise-xor (vector-ref table (bitwise-and (bitwise-xor crc (draw-byte!)) 255))
                           (arithmetic-shift crc -8))))
        ((= index byte-count) crc))))

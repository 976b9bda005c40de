;; Splits text into substrings and counts them in a hash table with string keys.
(define (generate-text)
  (let ((port (open-output-string)))
    (do ((index 0 (+ index 1))) ((= index 20000) (get-output-string port))
      (display (string-append "word" (number->string (modulo (* index index) 3001)) " ") port))))

(define (split-words text)
  (let loop ((start 0) (index 0) (words '()))
    (cond ((= index (string-length text)) (reverse words))
          ((char=? (string-ref text index) #\space)
           (loop (+ index 1) (+ index 1) (cons (substring text start index) words)))
          (else (loop start (+ index 1) words)))))

(define (run-kernel round-count)
  (let ((text (generate-text)) (counts (make-hash-table string=?)))
    (do ((index 0 (+ index 1))) ((= index round-count) (hash-table-ref/default counts "word4" 0))
      (for-each (lambda (word)
                  (hash-table-set! counts word (+ 1 (hash-table-ref/default counts word 0))))
                (split-words text)))))

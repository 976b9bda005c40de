;; Backtracking search over lists.
(define (safe? column placed)
  (let loop ((rest placed) (distance 1))
    (or (null? rest)
        (and (not (= (car rest) column))
             (not (= (abs (- (car rest) column)) distance))
             (loop (cdr rest) (+ distance 1))))))

(define (run-kernel size)
  (define (count-solutions row placed)
    (if (= row size)
        1
        (do ((column 0 (+ column 1))
             (total 0 (if (safe? column placed)
                          (+ total (count-solutions (+ row 1) (cons column placed)))
                          total)))
            ((= column size) total))))
  (count-solutions 0 '()))

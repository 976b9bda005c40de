;; Asian calls by quasi-Monte Carlo, with Halton points and the Box-Muller transform.
;; Style: integer recursion, and a path as a list.

(define bases '((2 . 3) (5 . 7) (11 . 13) (17 . 19) (23 . 29) (31 . 37)))
(define path-count 20000)

(define (compute-radical-inverse index base)
  (if (zero? index)
      0.0
      (/ (+ (remainder index base) (compute-radical-inverse (quotient index base) base)) base)))

(define (generate-path index)
  (let loop ((bases bases) (spot 100.0))
    (if (null? bases)
        '()
        (let* ((normal (* (sqrt (* -2 (log (compute-radical-inverse index (caar bases)))))
                          (cos (* 6.283185307179586 (compute-radical-inverse index (cdar bases))))))
               (next (* spot (exp (+ -0.005 (* 0.1 normal))))))
          (cons next (loop (cdr bases) next))))))

(define (run-kernel)
  (let ((averages (list-tabulate path-count (lambda (index) (mean (generate-path (+ index 1)))))))
    (map (lambda (row) (mean (map (lambda (average) (max 0.0 (- average (car row)))) averages)))
         input-rows)))

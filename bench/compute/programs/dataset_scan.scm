;; Reads price histories from a dataset. In the peers, the dataset is an ordinary value.
(define (generate-history seed)
  (cons seed (list->vector (map (lambda (day) (+ 100.0 (modulo (* day seed) 17))) (iota 500)))))

(define (find-worst-return prices)
  (do ((day 1 (+ day 1))
       (worst 0.0 (min worst (- (/ (vector-ref prices day) (vector-ref prices (- day 1))) 1))))
      ((= day (vector-length prices)) worst)))

(define (run-kernel round-count)
  (dataset-put! 'histories (map generate-history (iota 200)))
  (do ((index 0 (+ index 1))
       (total 0 (fold (lambda (history total) (+ total (find-worst-return (cdr history))))
                      total
                      (dataset-ref 'histories))))
      ((= index round-count) total)))

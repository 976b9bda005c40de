;; Realized profit of a blotter by first-in, first-out matching, split by a holding period of 30 days.
;; Style: immutable records in functional queues, and tail recursion.

(define-record-type lot
  (make-lot day quantity price)
  lot?
  (day lot-day)
  (quantity lot-quantity)
  (price lot-price))

(define instrument-count 50)

;; Pairs of an instrument's index and a lot, whose quantity is negative for a sale.
(define blotter
  (map (match-lambda
         ((day instrument quantity price)
          (cons (exact instrument) (make-lot (exact day) (exact quantity) price))))
       input-rows))

(define (reduce-lot original quantity)
  (make-lot (lot-day original) (- (lot-quantity original) quantity) (lot-price original)))

;; Returns the queue after `trade`, and both profits. A queue is (oldest-first . newest-first).
(define (book-trade trade queue recent-profit aged-profit)
  (let loop ((trade trade) (front (car queue)) (back (cdr queue))
             (recent-profit recent-profit) (aged-profit aged-profit))
    (cond ((zero? (lot-quantity trade)) (values (cons front back) recent-profit aged-profit))
          ((and (null? front) (pair? back))
           (loop trade (reverse back) '() recent-profit aged-profit))
          ((or (null? front) (positive? (* (lot-quantity trade) (lot-quantity (car front)))))
           (values (cons front (cons trade back)) recent-profit aged-profit))
          (else
           (let* ((oldest (car front))
                  (closes-lot? (>= (abs (lot-quantity trade)) (abs (lot-quantity oldest))))
                  (matched (if closes-lot? (lot-quantity oldest) (- (lot-quantity trade))))
                  (profit (* matched (- (lot-price trade) (lot-price oldest))))
                  (aged? (> (- (lot-day trade) (lot-day oldest)) 30)))
             (loop (reduce-lot trade (- matched))
                   (if closes-lot? (cdr front) (cons (reduce-lot oldest matched) (cdr front)))
                   back
                   (if aged? recent-profit (+ recent-profit profit))
                   (if aged? (+ aged-profit profit) aged-profit)))))))

(define (run-kernel)
  (let ((queues (make-vector instrument-count '(() . ()))))
    (let loop ((entries blotter) (recent-profit 0.0) (aged-profit 0.0))
      (if (null? entries)
          (list recent-profit aged-profit)
          (let*-values (((instrument trade) (car+cdr (car entries)))
                        ((queue recent-profit aged-profit)
                         (book-trade trade (vector-ref queues instrument)
                                     recent-profit aged-profit)))
            (vector-set! queues instrument queue)
            (loop (cdr entries) recent-profit aged-profit))))))

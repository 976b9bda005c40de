;;; Message payloads, and a fingerprint that covers their content, sharing and identity.

(define-record-type quotation
  (make-quotation symbol price)
  quotation?
  (symbol quotation-symbol)
  (price quotation-price))

(define (draw-symbol actor) (string->symbol (format "symbol-~a" (draw-integer actor 100000))))

(define (draw-leaf actor)
  (let ((number (draw-integer actor 1000000)))
    (case (draw-integer actor 8)
      ((0) (expt number 7))
      ((1) (/ number 7))
      ((2) (* number 1.1e200))
      ((3) (format "λ~a" number))
      ((4) (bytevector (remainder number 256) 0))
      ((5) (f64vector (sqrt (+ number 0.5))))
      ((6) (list number #\x))
      (else (draw-symbol actor)))))

;; Returns a vector of vertices #(leaf edge) with random edges, so it has cycles and sharing.
(define (draw-graph actor vertex-count)
  (let ((vertices (vector-unfold (lambda (index) (vector (draw-leaf actor) #f)) vertex-count)))
    (vector-for-each (lambda (vertex)
                       (vector-set! vertex 1
                                    (vector-ref vertices (draw-integer actor vertex-count))))
                     vertices)
    vertices))

(define large-vertex-count (get-setting 'graph-vertices))

;; Returns (kind value). `large-graph` is sent repeatedly, and is sometimes written in between.
(define (draw-sample actor large-graph)
  (let ((percentile (draw-integer actor 100)))
    (cond ((and large-graph (< percentile 3))
           (when (zero? percentile)
             (vector-set! (vector-ref large-graph (draw-integer actor large-vertex-count)) 0
                          (draw-leaf actor)))
           (list 'large-graph large-graph))
          ((< percentile 80) (list 'graph (draw-graph actor (+ 1 (draw-integer actor 5)))))
          ((< percentile 90)
           (let ((symbol (draw-symbol actor)))
             (list 'table (alist->hash-table
                           (list (cons symbol (make-quotation symbol (draw-leaf actor)))) eq?))))
          (else
           (list 'code (eval `(lambda (number) (list ',(draw-symbol actor) (+ number ,percentile)))
                             (environment '(scheme base))))))))

(define (interned? symbol) (eq? symbol (string->symbol (string-copy (symbol->string symbol)))))

(define (compute-fingerprint sample)
  (let ((observation
         (match sample
           (('code procedure)
            (list (procedure-hash procedure) (procedure 1) (interned? (car (procedure 1)))))
           (('table table)
            (let* ((key (car (hash-table-keys table)))
                   (entry (hash-table-ref table key)))
              (list key (interned? key) (eq? key (quotation-symbol entry))
                    (quotation-price entry))))
           ((_ graph) graph))))
    (string-hash (format "~w" observation))))

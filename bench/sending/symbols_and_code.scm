;; Every node interns overlapping symbols and loads conflicting code at the same time.
;;
;;   build/alate run --nodes 150 bench/sending/symbols_and_code.scm -- [SCENARIO...] [--rounds 100]
;;       [--symbols 10000000] [--redefinitions 100000]
;;
;; Exits with status 1 if a receiver disagrees with a sender, or if memory is not reclaimed.

(load "bench/sending/common.scm")

(define version-count 7)

(define (make-numbered-symbol number) (string->symbol (string-append "s" (number->string number))))

;; Redefines the same names in the calling process, and returns
;; (pricer position position? position-size) of `version`.
(define (load-version version)
  (define (evaluate form) (eval form (interaction-environment)))
  (let ((fields '((size position-size) (tag position-tag))))
    (evaluate `(define-record-type position (make-position size tag) position?
                 ,@(if (even? version) fields (reverse fields)))))
  (evaluate `(define (get-rate) ,version))
  (evaluate '(define (scale size) (* size (get-rate))))
  (evaluate '(define (price position)
               (cons (position-tag position) (scale (position-size position)))))
  (evaluate `(list price (make-position 10 ',(make-numbered-symbol version))
                   position? position-size)))

;; What one process tells another about its symbols and code.
(define (make-offer version definitions first-number)
  (list version definitions (procedure-hash (car definitions))
        first-number (map make-numbered-symbol (iota 50 first-number))))

(define (verify-offer offer own-version own-definitions)
  (match (list offer own-definitions)
    (((version (price position position? _) hash first-number symbols)
      (own-price own-position own-position? own-position-size))
     (let ((same-type? (eq? (even? version) (even? own-version))))
       (assert (every eq? symbols (map make-numbered-symbol (iota 50 first-number))) "symbols")
       (assert (equal? (price position) (cons (make-numbered-symbol version) (* 10 version)))
               "call")
       (assert (= (cdr (own-price own-position)) (* 10 own-version)) "own call")
       (assert (equal? (procedure-hash price) hash) "hash at the receiver")
       (assert (eq? (equal? (procedure-hash own-price) hash) (= version own-version)) "own hash")
       (assert (position? position) "predicate")
       (assert (eq? (own-position? position) same-type?) "own predicate")
       (assert (eqv? (guard (condition (#t #f)) (own-position-size position)) (and same-type? 10))
               "own accessor")))))

(define (exchange-offers peers own-index round-count)
  (do ((round 0 (+ round 1))) ((= round round-count))
    (let* ((version (modulo (+ round (* own-index own-index)) version-count))
           (definitions (load-version version)))
      (send (vector-ref peers (modulo (+ own-index round 1) (vector-length peers)))
            (cons round (make-offer version definitions (+ (* 100 round) own-index))))
      (recv ((offer-round . offer) (where (eqv? offer-round round))
             (verify-offer offer version definitions))))))

(define (exchange-versions)
  (let* ((client (self))
         (round-count (get-option "--rounds" 100))
         (spawn-peer (lambda (node index)
                       (spawn-link node (lambda ()
                                          (exchange-offers (recv ((? vector? peers) peers))
                                                           index round-count)
                                          (send client 'done)))))
         (peers (list->vector (map spawn-peer (nodes) (iota (length (nodes))))))
         (seconds (measure-seconds (lambda ()
                                     (vector-for-each (lambda (peer) (send peer peers)) peers)
                                     (vector-for-each (lambda (_) (recv ('done #t))) peers)))))
    (report-figure "checked exchanges" (* round-count (vector-length peers)) "")
    (report-figure "time" seconds "s")))

;; One node sends (make-value index) to another for each index, and the receiver checks it. Both
;; processes stay alive while their nodes must reclaim the statistic `name`.
(define (check-reclamation name max-growth count make-value valid-value?)
  (let* ((client (self))
         (node-pair (list (first (nodes)) (last (nodes))))
         (get-growth (track-growth name node-pair))
         (get-resident-growth (track-growth 'resident-bytes node-pair))
         (receiver (spawn-link (cadr node-pair)
                               (lambda ()
                                 (do ((index 0 (+ index 1))) ((= index count) (recv))
                                   (recv (('call from value)
                                          (reply from (valid-value? index value))))))))
         (sender (spawn-link (car node-pair)
                             (lambda ()
                               (do ((index 0 (+ index 1))) ((= index count))
                                 (assert (call receiver (make-value index)) "a received value"))
                               (send client 'done)
                               (recv)))))
    (report-figure "time" (measure-seconds (lambda () (recv ('done #t)))) "s")
    (let ((growth (wait-until-below get-growth max-growth 20)))
      (report-figure (format "~a growth afterwards" name) growth "")
      (assert (<= growth max-growth) "reclamation"))
    (when checks-memory?
      (let ((growth (wait-until-below get-resident-growth 16e6 10)))
        (report-figure "resident growth afterwards" (/ growth 1e6) "MB")
        (assert (<= growth 32e6) "resident memory")))
    (for-each (lambda (process) (send process 'stop)) (list sender receiver))))

(define (reclaim-symbols)
  (define (make-batch index) (map make-numbered-symbol (iota 1000 (* 1000 index))))
  (check-reclamation 'symbol-count 10000 (quotient (get-option "--symbols" 10000000) 1000)
                     make-batch
                     (lambda (index symbols) (every eq? symbols (make-batch index)))))

(define (reclaim-code)
  (check-reclamation 'code-bytes 300000 (get-option "--redefinitions" 100000)
                     (lambda (index)
                       (define (evaluate form) (eval form (interaction-environment)))
                       (when (= index 0) (evaluate '(define (price) (get-rate))))
                       (evaluate `(define (get-rate) ,index))
                       (evaluate 'price))
                     (lambda (index price) (= (price) index))))

(run-scenarios `(("exchange" . ,exchange-versions)
                 ("symbols" . ,reclaim-symbols)
                 ("redefinitions" . ,reclaim-code)))

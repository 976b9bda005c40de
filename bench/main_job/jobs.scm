;; The risk jobs, in every shape that shapes.py draws. A job's book is a list of slices, each
;; (shard-index start end): a range of the positions on one underlying. A slice is divided into
;; blocks, each a range of its positions in a range of scenarios, which one process revalues.

(define (get-shard-name index) (list 'main-job 'shard positions-per-shard index))
(define fx-rates-name '(main-job fx-rates))

;; Generates and stores the shards that the cluster does not have yet.
(define (publish-shards! shard-count)
  (let ((existing (make-hash-table))
        (stride (length (nodes))))
    (for-each (lambda (name) (hash-table-set! existing name #t)) (datasets))
    (dataset-put! fx-rates-name '((usd . 1.0) (eur . 0.875) (gbp . 0.75)))
    (for-each await
              (map (lambda (node first-index)
                     (async node
                            (lambda ()
                              (do ((index first-index (+ index stride)))
                                  ((>= index shard-count))
                                (unless (hash-table-exists? existing (get-shard-name index))
                                  (dataset-put! (get-shard-name index)
                                                (generate-shard index positions-per-shard)))))))
                   (nodes)
                   (iota stride)))
    (list stride)))

;;; Inputs of a task other than its shard and positions

(define fx-rate-parameter (make-parameter 1.0))
(define fx-rate-setting 1.0)
(define (set-fx-rate! rate) (set! fx-rate-setting rate))
(define (get-stored-fx-rate) (cdr (assq 'eur (dataset-ref fx-rates-name))))

;;; Blocks

;; `positions` is a vector, an index into the captured book, or #f for the shard's own positions.
(define-record-type block
  (make-block shard-index positions start end first-scenario scenario-count)
  block?
  (shard-index block-shard-index)
  (positions block-positions)
  (start block-start)
  (end block-end)
  (first-scenario block-first-scenario)
  (scenario-count block-scenario-count))

(define (get-block-name block) (get-shard-name (block-shard-index block)))

;; Returns (proc range-start range-end) for `count` ranges of similar size that cover [start, end).
(define (map-ranges proc start end count)
  (define (get-boundary index) (+ start (quotient (* index (- end start)) count)))
  (list-tabulate count (lambda (index) (proc (get-boundary index) (get-boundary (+ index 1))))))

(define (generate-positions slice)
  (match slice
    ((shard-index start end)
     (let ((mixed? (>= start (quotient positions-per-shard 2))))
       (list->vector (map (lambda (index) (generate-position shard-index index mixed?))
                          (iota (- end start) start)))))))

;; Returns the blocks of `slice`, whose positions are at `slice-index` of `book` unless it is stored.
(define (split-slice slice slice-index book book-source split block-count scenario-count)
  (define (create-block start end first-scenario end-scenario)
    (receive (positions start end)
        (case book-source
          ((stored) (values #f (+ (cadr slice) start) (+ (cadr slice) end)))
          ((captured) (values slice-index start end))
          ((arguments)
           (let ((positions (vector-ref book slice-index)))
             (values (if (eq? split 'position) (vector-copy positions start end) positions)
                     0
                     (- end start)))))
      (make-block (car slice) positions start end first-scenario (- end-scenario first-scenario))))
  (let ((position-count (- (caddr slice) (cadr slice))))
    (if (eq? split 'position)
        (map-ranges (lambda (start end) (create-block start end 0 scenario-count))
                    0 position-count (min block-count position-count))
        (map-ranges (lambda (start end) (create-block 0 position-count start end))
                    0 scenario-count block-count))))

;; Expands to (lambda (shard positions block) ...), which returns the block's P&L per scenario. As a
;; macro, it gives each shape code of its own. `fx-rate` is evaluated once per block and
;; `scenario-fx-rate` once per scenario. The last argument selects the scenarios: #f for the shard's
;; f64vectors, `snapshots` for its daily snapshots, or the seed of simulated ones.
(define-syntax make-revaluer
  (syntax-rules (snapshots)
    ((_ price-position fx-rate scenario-fx-rate #f)
     (make-revaluer price-position fx-rate scenario-fx-rate (shard scenario)
                    (spot current-spot (f64vector-ref (shard-spots shard) scenario))
                    (scale 1.0 (f64vector-ref (shard-volatility-scales shard) scenario))))
    ((_ price-position fx-rate scenario-fx-rate snapshots)
     (make-revaluer price-position fx-rate scenario-fx-rate (shard scenario)
                    (snapshot current-snapshot (find-snapshot shard scenario))))
    ((_ price-position fx-rate scenario-fx-rate job-seed)
     (make-revaluer price-position fx-rate scenario-fx-rate (shard scenario)
                    (spot current-spot (draw-spot (+ job-seed (shard-index shard)) scenario))
                    (scale 1.0 (draw-volatility-scale (+ job-seed (shard-index shard)) scenario))))
    ((_ price-position fx-rate scenario-fx-rate (shard scenario) (input current-input scenario-input) ...)
     (lambda (shard positions block)
       (define (price-block input ...)
         (do ((index (block-start block) (+ index 1))
              (total 0.0 (+ total (price-position (vector-ref positions index) input ...))))
             ((= index (block-end block)) total)))
       (let ((rate fx-rate)
             (current-value (price-block current-input ...)))
         (f64vector-tabulate (lambda (offset)
                               (let ((scenario (+ (block-first-scenario block) offset)))
                                 (* rate scenario-fx-rate
                                    (- (price-block scenario-input ...) current-value))))
                             (block-scenario-count block)))))))

;;; Results. A hash table is keyed by scenario.

(define (encode-pnl result-type first-scenario pnl)
  (case result-type
    ((f64vector) pnl)
    ((list) (f64vector->list pnl))
    ((hash-table)
     (do ((table (make-hash-table))
          (offset 0 (+ offset 1)))
         ((= offset (f64vector-length pnl)) table)
       (hash-table-set! table (+ first-scenario offset) (f64vector-ref pnl offset))))))

(define (add-result! total first-scenario result)
  (define (add-value! scenario value)
    (f64vector-set! total scenario (+ (f64vector-ref total scenario) value)))
  (cond ((f64vector? result)
         (do ((offset 0 (+ offset 1)))
             ((= offset (f64vector-length result)))
           (add-value! (+ first-scenario offset) (f64vector-ref result offset))))
        ((pair? result)
         (do ((scenario first-scenario (+ scenario 1))
              (remaining result (cdr remaining)))
             ((null? remaining))
           (add-value! scenario (car remaining))))
        (else (hash-table-walk result add-value!))))

;;; Fan-out. Each fan-out-... procedure takes a job and one list of blocks per slice, and returns
;;; their total P&L as an f64vector.

;; (run-block shard block) returns a result of `result-type`. With `traced?`, each result and each
;; total is wrapped in a traced-result (phases.scm).
(define-record-type risk-job
  (make-risk-job run-block result-type scenario-count traced?)
  risk-job?
  (run-block risk-job-run-block)
  (result-type risk-job-result-type)
  (scenario-count risk-job-scenario-count)
  (traced? risk-job-traced?))

(define (add-results job first-scenarios results)
  (let ((total (make-f64vector (risk-job-scenario-count job) 0.0)))
    (for-each (lambda (first-scenario result) (add-result! total first-scenario result))
              first-scenarios results)
    total))

(define (sum-results job first-scenarios results)
  (combine-results (lambda (results) (add-results job first-scenarios results)) results))

(define (encode-subtotal job pnl)
  (map-result (lambda (pnl) (encode-pnl (risk-job-result-type job) 0 pnl)) pnl))

(define (sum-subtotals job results) (sum-results job (make-list (length results) 0) results))

;; Like map, with one local process per element.
(define (map-in-processes proc elements)
  (let ((parent (self))
        (results (make-vector (length elements) #f)))
    (for-each (lambda (element index)
                (spawn-link (lambda () (send parent (cons index (proc element))))))
              elements
              (iota (length elements)))
    (for-each (lambda (element) (recv ((index . result) (vector-set! results index result))))
              elements)
    (vector->list results)))

(define (fan-out-map job block-lists)
  (let ((blocks (concatenate block-lists)))
    (sum-results job (map block-first-scenario blocks)
                 (dataset-map (risk-job-run-block job) (map get-block-name blocks) blocks))))

;; Runs one task per slice, which returns the P&L (revalue-slice shard blocks).
(define (map-slices job revalue-slice block-lists)
  (sum-subtotals job
                 (dataset-map (lambda (shard blocks) (encode-subtotal job (revalue-slice shard blocks)))
                              (map (lambda (blocks) (get-block-name (car blocks))) block-lists)
                              block-lists)))

(define (fan-out-nested job block-lists)
  (map-slices job (lambda (shard blocks) (fan-out-map job (list blocks))) block-lists))

(define (fan-out-spawn job block-lists)
  (map-slices job
              (lambda (shard blocks)
                (sum-results job (map block-first-scenario blocks)
                             (map-in-processes (lambda (block) ((risk-job-run-block job) shard block))
                                               blocks)))
              block-lists))

(define (fan-out-async job block-lists)
  (define (start-slice blocks)
    (async (lambda () (encode-subtotal job (fan-out-map job (list blocks))))))
  (sum-subtotals job (map await (map start-slice block-lists))))

;; Runs one task for each of up to 12 sub-books, which maps over the blocks of its slices.
(define (fan-out-sub-books job block-lists)
  (let ((slice-count (length block-lists)))
    (sum-subtotals job
                   (parallel-map (lambda (sub-book) (encode-subtotal job (fan-out-map job sub-book)))
                                 (map-ranges (lambda (start end)
                                               (take (drop block-lists start) (- end start)))
                                             0 slice-count (min 12 slice-count))))))

;; Blocks that cover only some scenarios are summed in a hash table, by their first scenario.
(define (fan-out-sum job block-lists)
  (let* ((blocks (concatenate block-lists))
         (names (map get-block-name blocks))
         (run-block (risk-job-run-block job))
         (sum-blocks (if (risk-job-traced? job) sum-traced-blocks dataset-sum)))
    (define (run-keyed-block shard block)
      (map-result (lambda (pnl) (alist->hash-table (list (cons (block-first-scenario block) pnl))))
                  (run-block shard block)))
    (if (= (block-scenario-count (car blocks)) (risk-job-scenario-count job))
        (sum-subtotals job (list (sum-blocks run-block names blocks)))
        (map-result (lambda (table)
                      (let ((entries (hash-table->alist table)))
                        (add-results job (map car entries) (map cdr entries))))
                    (sum-blocks run-keyed-block names blocks)))))

;; Returns a fan-out procedure whose every block also bumps a counter and prints a line.
(define (add-progress-reports fan-out)
  (lambda (job block-lists)
    (let ((run-block (risk-job-run-block job))
          (counter (box 0)))
      (define (run-and-report shard block)
        (let ((result (run-block shard block)))
          (box-add! counter 1)
          (format #t "; shard ~a is priced~%" (block-shard-index block))
          result))
      (let ((pnl (fan-out (make-risk-job run-and-report (risk-job-result-type job)
                                         (risk-job-scenario-count job) (risk-job-traced? job))
                          block-lists)))
        (unless (= (unbox counter) (apply + (map length block-lists)))
          (error "the progress counter is wrong:" (unbox counter)))
        pnl))))

;;; Jobs

;; Returns the 99% VaR, and a checksum that depends on every scenario and on their order.
(define (summarize-pnl pnl)
  (do ((index 0 (+ index 1))
       (checksum 0.0 (+ checksum (* (+ 1 (remainder index 7)) (f64vector-ref pnl index)))))
      ((= index (f64vector-length pnl)) (list (- (quantile pnl 0.01)) checksum))))

;; `revalue` comes from make-revaluer, and `block-count` is per slice.
(define (compute-var fan-out revalue book-source split result-type traced? block-count scenario-count
                     slices)
  (let* ((start-jiffy (current-jiffy))
         (book (and (not (eq? book-source 'stored)) (list->vector (map generate-positions slices))))
         (captured-book (and (eq? book-source 'captured) book)))
    (define (run-block shard block)
      (let ((positions (if captured-book
                           (vector-ref captured-book (block-positions block))
                           (or (block-positions block) (shard-positions shard)))))
        (encode-pnl result-type (block-first-scenario block) (revalue shard positions block))))
    (let* ((block-lists (map (lambda (slice slice-index)
                               (split-slice slice slice-index book book-source split block-count
                                            scenario-count))
                             slices
                             (iota (length slices))))
           (launch-jiffy (current-jiffy))
           (pnl (fan-out (make-risk-job (if traced? (trace-block run-block) run-block)
                                        result-type scenario-count traced?)
                         block-lists)))
      (if traced?
          (summarize-traced-result summarize-pnl pnl start-jiffy launch-jiffy)
          (summarize-pnl pnl)))))

(define (run-detached thunk)
  (let* ((name (job-submit (list 'main-job (current-node) (current-jiffy)) thunk))
         (result (job-result name)))
    (job-drop! name)
    result))

;;; Rounds that store datasets and job results and keep them. After the faults, all are read again.

(define storage-prefix (list run-id 'stored client-name))
(define (make-stored-name key) (append storage-prefix (list key)))

;; The sizes select a catalog record, a small file and a file of many chunks.
(define (draw-stored-size actor) (draw-element actor '(1 1 1000 1000 1000 40000)))
(define (make-stored-value number size) (make-f64vector size (inexact number)))

(define (get-stored-number value)
  (let ((number (f64vector-ref value 0)))
    (if (equal? value (make-stored-value number (f64vector-length value))) (exact number) 'corrupt)))

(define (read-stored-dataset! actor key)
  (record-operation! actor 'stored-read (list 'key key)
                     (lambda () (with-dataset (make-stored-name key) get-stored-number))))

(define (read-stored-job! actor key)
  (record-operation! actor 'stored-read (list 'key key)
                     (lambda () (get-stored-number (job-result (make-stored-name key))))))

(define (store-dataset! actor key)
  (let ((name (make-stored-name key)) (number (draw-integer actor 1000000)))
    (and (record-operation! actor 'stored-put (list 'key key)
                            (lambda ()
                              (dataset-put! name (make-stored-value number (draw-stored-size actor)))
                              number))
         (zero? (draw-integer actor 4))
         (let ((remove! (draw-element actor (list dataset-drop! dataset-retire!))))
           (record-operation! actor 'stored-drop (list 'key key) (lambda () (remove! name) #t))))))

;; Each run of the job would give another result.
(define (store-job! actor key)
  (let ((size (draw-stored-size actor)) (duration (draw-duration actor 0.05)))
    (define (run-job)
      (sleep duration)
      (make-stored-value (remainder (current-jiffy) (expt 2 50)) size))
    (and (record-operation! actor 'stored-submit (list 'key key)
                            (lambda () (job-submit (make-stored-name key) run-job) #t))
         (zero? (draw-integer actor 2))
         (read-stored-job! actor key))))

(define (list-stored-keys! actor)
  (define (is-own-name? name) (and (pair? name) (equal? (drop-right name 1) storage-prefix)))
  (record-operation! actor 'stored-list '()
                     (lambda ()
                       (list (map last (datasets storage-prefix))
                             (map last (filter is-own-name? (jobs)))))))

(define (read-all-stored! actor)
  (match (list-stored-keys! actor)
    ((dataset-keys job-keys)
     (for-each (lambda (key) (read-stored-dataset! actor key)) dataset-keys)
     (for-each (lambda (key) (read-stored-job! actor key)) job-keys))
    (#f #f)))

(define (run-storage-round round)
  (if (is-stopping?)
      (read-all-stored! round)
      (let ((deadline (draw-deadline round)))
        (define (store-values! actor)
          (repeat-until actor deadline (* 5 operation-interval)
                        (lambda (index)
                          ((if (even? index) store-dataset! store-job!)
                           actor (format "~a/~a" (actor-name actor) index)))))
        (await-actors round (spawn-actors round 'writer 4 (list (current-node)) #f store-values!))
        (list-stored-keys! round))))

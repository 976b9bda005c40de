;;; stored_checkpoint_1_RELEASE.tar.xz is a stopped store on which `submit-checkpointed-job!` ran.

(define (get-job-field field) (cdr (assq field (job-status 'batch))))

;; The elements from index 4 on wait for the dataset (input).
(define (compute-element index)
  (do () ((or (< index 4) (pair? (datasets '(input))))) (sleep 0.05))
  (square index))

(define (submit-checkpointed-job!)
  (job-submit 'batch
              (lambda ()
                (let ((prices (make-f64vector 1000 1.5)))
                  (display "log")
                  (let ((results (parallel-map compute-element (iota 8))))
                    (list (mean prices) results)))))
  (do () ((= (get-job-field 'tasks-completed) 4)) (sleep 0.05))
  (let ((completion-time (current-second)))
    (do () ((> (or (get-job-field 'checkpoint-time) 0) completion-time)) (sleep 0.05))))

(define (finish-checkpointed-job!)
  (dataset-put! '(input) #t)
  (let ((result (job-result 'batch)))
    (list result (job-log 'batch) (get-job-field 'resume-count))))

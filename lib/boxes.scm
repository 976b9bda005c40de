;; Atomically replaces the content of `box` with (procedure content), and returns the new content.
;; On a shared box, `procedure` runs once, at the home node, and may not block or use another proxy.
;; If the home is another node, the data that it captures is read-only.
(define (box-update! box procedure)
  (%update-box-without-read! box procedure %serve-box-update))

(define (%update-box-without-result! box procedure)
  (%update-box-without-read! box procedure %serve-box-update-without-result)
  #f)

;;; An atomic form is no read, also of a box that is not shared yet.
(define (%update-box-without-read! box procedure update!)
  (if (or (%shared-cell? box) (%has-read-flag? box))
      (let ((content (%update-box! box procedure update!)))
        ;; The result is `update!` during or just after a move; see src/node/proxy/drain_wait.h.
        (cond ((eq? content update!) (sleep 0.01) (%update-box-without-read! box procedure update!))
              (else content)))
      (let ((content (%update-box! box procedure update!)))
        (%clear-box-read-flag box)
        content)))

;;; The entry point of a remote update. `arguments` is a list in the capture of its request.
(define (%apply-captured procedure arguments)
  (%adopt-capture! arguments)
  (apply procedure arguments))

;;; The home of a proxy runs this, in a process that continues the caller's default random source.
(define (%report-box-update update! box procedure generator-state)
  (%set-rng-state! (%default-rng) generator-state)
  (with-exception-handler
   (lambda (raised) (%finish-remote-update #f raised))
   (lambda ()
     (%finish-remote-update
      box
      (update! box (lambda (content) (%freeze-update-result box procedure (procedure content))))))))

;;; A continuation of the caller is a copy at the home, where it would run the caller's code again.
(define (%serve-box-update box procedure)
  (let ((has-returned? #f))
    (dynamic-wind
     (lambda () #f)
     (lambda ()
       (let ((content (box-update! box procedure)))
         (set! has-returned? #t)
         content))
     (lambda ()
       (unless has-returned?
         (error (string-append "box-update!: the procedure runs at the home of the box, so it "
                               "cannot escape to a continuation of the caller; use raise")))))))

(define (%serve-box-update-without-result box procedure)
  (%serve-box-update box procedure)
  #f)

;;; The home of a proxy runs (update! box procedure).
(define (%update-box! box procedure update!)
  (cond ((%begin-update! box)
         (dynamic-wind
          (lambda () #f)
          (lambda ()
            ;; The caller's handlers may block, so they run after the box has been unlocked.
            (with-exception-handler
             %abandon-update
             (lambda ()
               (let ((content (%get-updated-content box)))
                 (%set-handlers! (cons (lambda (raised) (%suspend-update box content raised))
                                       (cdr (%get-handlers))))
                 (%commit-update! box (procedure content))))))
          %end-update!))
        ((%shared-cell? box) (%update-proxy-box! box procedure update!))
        (else (let ((content (procedure (unbox box))))
                (set-box! box content)
                content))))

(define (%abandon-update raised)
  (%end-update!)
  (raise raised))

;;; Passes `raised` to the caller's handler. If that returns, the update continues, provided that
;;; `box` still holds `content`.
(define (%suspend-update box content raised)
  (%end-update!)
  (let ((results (%call-handler raised)))
    (%set-handlers! (cons %abandon-update (%get-handlers)))
    (unless (and (%begin-update! box) (eqv? content (%get-updated-content box)))
      (error "box-update!: the box was written or moved during the exception handler for" raised))
    results))

;;; The compiler calls this for a store to a shared cell that may depend on a read of it; see
;;; src/compiler/race_checks/checked_stores.cpp. `recompute` is #f, or maps a content to the value, from
;;; operands that depend on `operand-reads`.
(define (%store-dependent! cell value value-reads test-reads recompute operand-reads)
  (unless (or (%store-unless-stale! cell value value-reads test-reads recompute)
              (and recompute
                   (not (%has-read-cell? cell operand-reads))
                   (not (%has-read-cell? cell test-reads))
                   (not (%may-have-effects? recompute))
                   (%retry-update! cell (%freeze-operand cell recompute))))
    (error (string-append
            "an update of " (%describe-cell cell) " would be lost: another process wrote it "
            "after the read that this store depends on; use box-update! on a box, or return the "
            "values and add them with parallel-sum"))))

;;; The same for a value expression that may mutate data. `snapshots` precede its first attempt.
;;; It is separate because stored continuations refer to the instructions of %store-dependent!.
(define (%store-after-snapshots! cell value value-reads test-reads recompute operand-reads
                                 . snapshots)
  (unless (or (%store-unless-stale! cell value value-reads test-reads recompute)
              (and (not (%has-read-cell? cell operand-reads))
                   (not (%has-read-cell? cell test-reads))
                   (not (%may-have-effects? recompute))
                   (%data-unchanged? recompute snapshots)
                   (%retry-update! cell (%freeze-operand cell recompute))))
    (%raise-lost-update cell)))

;;; A snapshot is #f if the data was too large, or the cell was not shared yet.
(define (%data-unchanged? recompute snapshots)
  (if (memq #f snapshots)
      (not (%may-mutate-data? recompute))
      (every %snapshot-current? snapshots)))

;;; `recompute` has no effect, so nobody can tell that it runs at the home, where it meets no conflict.
;;; It is read-only, so it raises where it would repeat a mutation; this then returns #f.
(define (%retry-update! cell recompute)
  (guard (raised ((or (read-only-error? raised) (eq? raised %retry-update!)) #f))
    (%update-box-without-result!
     cell
     (lambda (content)
       (if (%may-have-effects? content) (raise %retry-update!) (recompute content))))
    #t))

;;; The compiler calls this for the procedure of a new process or task; see
;;; src/compiler/race_checks/message_reads.h. A rerun of an idempotent task must be able to repeat its store.
(define (%attach-captured-reads procedure . sources)
  (let ((reads (and (procedure? procedure)
                    (not (%idempotent? procedure))
                    (apply %encode-captured-reads procedure sources))))
    (if reads
        (lambda arguments (%inherit-reads! reads) (apply procedure arguments))
        procedure)))

;;; The same for the `arguments` of an `apply`, whose first or last element is the procedure.
(define (%attach-reads-to-first arguments . sources)
  (if (pair? arguments)
      (cons (apply %attach-captured-reads (car arguments) sources) (cdr arguments))
      arguments))

(define (%attach-reads-to-last arguments . sources)
  (if (list? arguments)
      (reverse (apply %attach-reads-to-first (reverse arguments) sources))
      arguments))

;;; Calls `thunk` with the reads of the enclosing tests pinned. A recursion through the same `site`
;;; is a loop: it replaces the earlier reads, and stays a tail call.
(define (%call-pinned site thunk . sources)
  (let* ((outer-pins (%get-pins))
         (pins (cons (cons site sources) (remove (lambda (pin) (eq? (car pin) site)) outer-pins))))
    (cond ((assq site outer-pins) (%set-pins pins) (thunk))
          (else (dynamic-wind (lambda () (%set-pins pins)) thunk (lambda () (%set-pins outer-pins)))))))

;;; Passes the pinned reads on to the task of `thunk`, which its caller awaits at once.
(define (%attach-pins thunk . sources)
  (let ((reads (and (procedure? thunk) (not (%idempotent? thunk)) (apply %export-pins sources))))
    (if reads
        (lambda () (%inherit-guard-reads! reads) (thunk))
        thunk)))

;;; The same, including the reads of cells that the task is the first to be sent. It is separate
;;; because stored continuations refer to the instructions of %attach-pins.
(define (%share-and-attach-pins thunk . sources)
  (%share-pinned-cells thunk sources)
  (apply %attach-pins thunk sources))

;;; Stored code calls this in place of %attach-pins.
(define (%attach-guard-reads thunk . sources)
  (let ((reads (apply %encode-captured-reads thunk sources)))
    (if reads
        (lambda () (%inherit-guard-reads! reads) (thunk))
        thunk)))

;; Atomically replaces the content of `box` with (procedure content), and returns the new content.
;; On a shared box, `procedure` runs once, at the home node, and may not block or use another proxy.
(define (box-update! box procedure)
  (%update-box! box procedure %serve-box-update))

(define (%update-box-without-result! box procedure)
  (%update-box! box procedure %serve-box-update-without-result)
  #f)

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
            ;; The caller's handlers may block, so they run after the update has been abandoned.
            (with-exception-handler
             (lambda (raised) (%end-update!) (raise raised))
             (lambda () (%commit-update! box (procedure (unbox box))))))
          %end-update!))
        ((%shared-cell? box) (%update-proxy-box! box procedure update!))
        (else (let ((content (procedure (unbox box))))
                (set-box! box content)
                content))))

(load "tests/scheme/tasks_test.scm")

(let ((client-cell (box 0)))
  (check-error-message (job-submit 'dependent (lambda () (unbox client-cell)))
                       "outlives its client"))
(check-raises dataset-error? (dataset-put! 'on-client 1 (list (current-node))))

;; The submitting server is the runner of some of these jobs.
(let ((names (map (lambda (index) (list 'from-server index)) (iota 30))))
  (await (async 'n0 (lambda ()
                      (for-each (lambda (name) (job-submit name (lambda () name))) names))))
  (check-equal (map (lambda (name) (job-result name 60)) names) names))

;; A task is node-bound, so it can be awaited and cancelled from another node.
(let ((returning (async (lambda () (values 1 2))))
      (raising (async (lambda () (raise 'failure))))
      (blocked (async (lambda () (recv)))))
  (define (call-remotely thunk) (await (async 'n1 thunk)))
  (check-true (eq? (call-remotely (lambda () returning)) returning))
  (check-equal (call-remotely (lambda () (call-with-values (lambda () (await returning)) list)))
               '(1 2))
  (check-raises symbol? (call-remotely (lambda () (await raising))))
  (check-raises timeout-error? (call-remotely (lambda () (await blocked 0.01))))
  (call-remotely (lambda () (task-cancel! blocked)))
  (check-error-message (await blocked) "cancelled"))

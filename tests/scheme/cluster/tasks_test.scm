(load "tests/scheme/tasks_test.scm")

(let ((client-cell (box 0)))
  (check-raises error-object? (job-submit 'dependent (lambda () (unbox client-cell)))))
(check-raises dataset-error? (dataset-put! 'on-client 1 (list (current-node))))

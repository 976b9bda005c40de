# `alate kill --user` cancels a job that waits for other jobs of that user. The job must not run its
# error handler and store a partial total as its result. The control's parent job only sleeps.
# case: severity=1
from harness import IS_CONTROL, Cluster, check_equal

PARENT_COUNT = 8
cluster = Cluster("abc")
client = cluster.connect_client()
client.run_setup(f"""
(define (get-book-name parent index) (string->symbol (format "book-~a-~a" parent index)))
(define (get-parent-name parent) (string->symbol (format "total-~a" parent)))
(define (await-book name)
  (guard (raised (#t 0)) {"(sleep 1000)" if IS_CONTROL else "(job-result name)"}))
(define parents (iota {PARENT_COUNT}))
(for-each
 (lambda (parent)
   (let ((names (map (lambda (index) (get-book-name parent index)) (iota 3))))
     (for-each (lambda (name) (job-submit name (lambda () (sleep 1000) 100))) names)
     (job-submit (get-parent-name parent) (lambda () (apply + (map await-book names))))))
 parents)
(sleep 1)""")
result = cluster.run_command("kill", "--user", "alice")
check_equal(f"exit status of kill ({result.stdout.strip()})", 0, result.returncode)
check_equal("results of the killed parent jobs", "()", client.evaluate_source("""
(filter number?
        (map (lambda (parent) (capture-error (job-result (get-parent-name parent)))) parents))"""))

# `alate kill --user` cancels a job that waits in a `call` to another job of that user. The job must
# not run its error handler and store that value as its result. The control's caller only sleeps.
# case: timeout=90 severity=1
from harness import IS_CONTROL, Cluster, check_equal

ROUND_COUNT = 12
cluster = Cluster("abc")
client = cluster.connect_client()
for round_index in range(ROUND_COUNT):
    client.run_setup(f"""
(define (get-name kind index) (list kind {round_index} index))
(define indexes (iota 12))
(define (submit-jobs kind proc)
  (for-each (lambda (index) (job-submit (get-name kind index) (lambda () (proc index)))) indexes))
(define (find-pricer index)
  (match (group-members (get-name 'group index))
    ((pid) pid)
    (() (sleep 0.05) (find-pricer index))))
(submit-jobs 'pricer (lambda (index) (group-join! (get-name 'group index)) (sleep 1000)))
(submit-jobs 'total (lambda (index)
                      (let ((pricer (find-pricer index)))
                        (guard (raised (#t 0))
                          {"(sleep 1000)" if IS_CONTROL else "(call pricer 'price)"}))))
(sleep 0.7)""")
    result = cluster.run_command("kill", "--user", "alice")
    check_equal(f"exit status of kill ({result.stdout.strip()})", 0, result.returncode)
    check_equal("results of the killed jobs", "()", client.evaluate_source("""
(filter number?
        (map (lambda (index) (capture-error (job-result (get-name 'total index)))) indexes))"""))

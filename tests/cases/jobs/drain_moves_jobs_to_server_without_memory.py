# JOB5 (docs/jobs.md, docs/guarantees.md): a job resumes only on a server that has memory for its
# checkpoint. Five jobs on a0 keep 20 MB each while they wait in a map. A daemon of the same user
# keeps 60 MB on b0, under half of the share. A drain of a0 must stop no daemon and fail no job. In
# the control the daemon keeps 1 KB.
# case: severity=1 timeout=90
from harness import IS_CONTROL, Cluster, check_equal

DAEMON_SIZE = 1000 if IS_CONTROL else 60_000_000

cluster = Cluster("a", max_memory="256M")
client = cluster.connect_client()
client.run_setup("""
  (define (price-book)
    (let ((paths (make-bytevector 20000000 1)))
      (parallel-map (lambda (index) (sleep (* 1000 index))) (iota 2))
      (bytevector-u8-ref paths 0)))
  (for-each (lambda (name) (job-submit name price-book) (sleep 0.2)) (iota 5))
  (define (list-failures)
    (filter-map (lambda (name) (cdr (assq 'failure (job-status name)))) (jobs)))""")
cluster.start_machines("b")
client.run_setup(f"""
  (define feed
    (spawn-daemon 'b0 (lambda ()
                        (let ((buffer (make-bytevector {DAEMON_SIZE} 1)))
                          (let serve-calls ()
                            (recv (('call from _) (reply from (bytevector-length buffer))))
                            (serve-calls))))))
  (call feed 'get-size)
  (sleep 8)""")
STATE_EXPRESSION = "(list (number? (capture-error (call feed 'get-size))) (list-failures))"
check_equal("(daemon is alive, failures of jobs) before the drain", "(#t ())",
            client.evaluate_source(STATE_EXPRESSION))
print(cluster.run_command("drain", "a0", "--timeout=10").stdout.strip())
client.run_setup("(sleep 4)")
check_equal("(daemon is alive, failures of jobs) after the drain", "(#t ())",
            client.evaluate_source(STATE_EXPRESSION))

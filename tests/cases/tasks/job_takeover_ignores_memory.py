# A drain restarts its jobs on a server that has memory for them, so no job fails while
# one server is nearly full and another is empty.
# case: timeout=90 severity=1
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("a", max_memory="256M", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (define (submit-job name size)
    (job-submit name (lambda ()
                       (let ((buffer (make-bytevector size 1)))
                         (sleep 1000)
                         (bytevector-length buffer)))))
  (define (get-field name field) (cdr (assq field (job-status name))))
  (define (list-failures)
    (filter-map (lambda (name)
                  (and (get-field name 'failure)
                       (list name (get-field name 'node) (get-field name 'failure))))
                (jobs)))
  (for-each (lambda (index) (submit-job index 6000000)) (iota 12))""")
cluster.start_machines("b")
client.run_setup("""
  (define large-daemon
    (spawn-daemon 'b0 (lambda ()
                        (let ((buffer (make-bytevector %d 1)))
                          (let serve-calls ()
                            (recv (('call from _) (reply from (bytevector-length buffer))))
                            (serve-calls))))))
  (call large-daemon 'get-size)""" % (1000 if IS_CONTROL else 120_000_000))
cluster.start_machines("c")
CHECK = "(list (number? (capture-error (call large-daemon 'get-size))) (list-failures))"
check_equal("(daemon is alive, failed jobs) before the drain", "(#t ())",
            client.evaluate_source(f"(begin (sleep 3) {CHECK})"))
print(cluster.run_command("drain", "a0", "--timeout", 20).stdout.strip())
client.run_setup("(sleep 5)")
print(client.evaluate_source("(map (lambda (name) (get-field name 'node)) (jobs))"))
check_equal("(daemon is alive, failed jobs) after the drain", "(#t ())",
            client.evaluate_source(CHECK))

# MIG3, MIG10: after `alate drain` has exited with 0, stopping the node causes no errors. A process
# of an ended job still has the job's log as its output port. The control does not stop the node.
# case: severity=3
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc")
client = cluster.connect_client()
client.run_setup("""
  (define (serve-calls)
    (recv (('call from _) (reply from (capture-error (output-port-open? (current-output-port))))))
    (serve-calls))
  (job-submit 'report (lambda () (cons (current-node) (spawn serve-calls))))
  (define result (job-result 'report))""")
node = client.evaluate_source("(car result)")
if cluster.run_command("drain", node, "--timeout=10").returncode == 0 and not IS_CONTROL:
    cluster.stop_machines(node[0])
check_equal("the result of `output-port-open?` is a boolean", "#t",
            client.evaluate_source("(boolean? (call (cdr result) 'query))"))

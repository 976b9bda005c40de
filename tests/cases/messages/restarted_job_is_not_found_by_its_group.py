"""After one of three machines fails, a client finds the restarted job through its group.

The job runs again within seconds. A complete lookup raises while the failed node counts as having
a member, so failover code asks for the reachable members. The control restarts the machine.
"""
# case: severity=2 timeout=90

from harness import IS_CONTROL, Cluster, check_condition, wait_until

LOOKUP_TIMEOUT = 30

cluster = Cluster("abc")
client = cluster.connect_client()
client.run_setup("""
  (define (serve-positions) (recv (('call from _) (reply from 'ok))) (serve-positions))
  (define (get-job-field name) (cdr (assq name (job-status 'positions))))
  (job-submit 'positions (idempotent (lambda () (group-join! 'positions) (serve-positions))))""")


def call_service() -> str:
    members = ("(group-members 'positions)" if IS_CONTROL
               else "(group-members 'positions 'reachable)")
    return client.evaluate_source(f"(capture-error (call (car {members}) 'ping 5))")


check_condition(wait_until(lambda: call_service() == "ok", 10), "a running service", call_service())
machine = client.evaluate_source("(get-job-field 'node)")[0]
cluster.kill_machines(machine)
check_condition(wait_until(lambda: client.evaluate_source("(get-job-field 'run-count)") == "2", 25),
                "a second run", client.evaluate_source("(job-status 'positions)"))
if IS_CONTROL:
    cluster.start_machines(machine)
check_condition(wait_until(lambda: call_service() == "ok", LOOKUP_TIMEOUT),
                f"ok within {LOOKUP_TIMEOUT} s of the second run", call_service())

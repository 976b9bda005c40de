# Without a quorum, `alate kill --job NAME` does not cancel the job "NAME" if a job has the symbol
# NAME, also if the server of that job is down. The control keeps the machines running.
# case: timeout=120 severity=1
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc", has_namespaces=True)
alice, bob = cluster.connect_client("alice"), cluster.connect_client("bob")
for index in range(200):
    name = f"report{index}"
    alice.run_setup(f"(job-submit '{name} (lambda () (sleep 1000)))")
    bob.run_setup(f'(job-submit "{name}" (lambda () (sleep 1000)))')
    nodes = bob.evaluate_source(
        f"""(map (lambda (job) (cdr (assq 'node (job-status job)))) '({name} "{name}"))""")
    if nodes in ("(b0 a0)", "(c0 a0)"):
        break
if not IS_CONTROL:
    cluster.kill_machines("bc")
    time.sleep(5)
cluster.run_command("kill", "--job", name)
if not IS_CONTROL:
    cluster.start_machines("bc")
time.sleep(8)
check_equal("state of the job that is named by a string", "running",
            bob.evaluate_source(f"""(cdr (assq 'state (job-status "{name}")))"""))

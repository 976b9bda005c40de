# After `cluster recover` has accepted the damaged files of an only voter, the cluster works, and
# one corrupt record affects at most its own name. The control recovers undamaged files.
# case: timeout=150 severity=2
import time

from harness import IS_CONTROL, Cluster, check_equal, run_alate, wait_until

STATE_SOURCE = """(list (capture-error (car (datasets)))
                        (capture-error (dataset-put! (random-real) 1) 'stored))"""

cluster = Cluster("a")
cluster.connect_client().run_setup("""
  (dataset-put! 'prices (iota 5000)) (dataset-put! 'note 'QQQQQQQQQQQQQQQQ) (sleep 2)""")
cluster.stop_machines("a")
database_path = cluster._directories["a"] / "data/etcd/member/snap/db"
if not IS_CONTROL:
    database_path.write_bytes(database_path.read_bytes().replace(b"Q" * 16, b"Q" * 15 + b"R"))
result = run_alate("cluster", "recover", "--dir", cluster._directories["a"])
check_equal(f"exit status of cluster recover ({result.stdout})", 0, result.returncode)


def get_state() -> str:
    client = cluster.connect_client()
    wait_until(lambda: client.evaluate_source(STATE_SOURCE) == "(prices stored)", 20)
    return client.evaluate_source(STATE_SOURCE)


cluster.start_machines("a")
state_after_recovery = get_state()
cluster.kill_machines("a")
time.sleep(1)
cluster.start_machines("a")
check_equal("listing and put after the recovery, and after a later crash",
            ("(prices stored)", "(prices stored)"), (state_after_recovery, get_state()))

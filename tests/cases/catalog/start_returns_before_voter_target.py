# `cluster start` succeeds only once the voters are at their target. That also holds for a
# catalog that has had over 10,000 writes, so that each new member needs a snapshot.
# case: timeout=300 severity=3
import subprocess

from harness import IS_CONTROL, Cluster, check_equal

ROUND_COUNT = 12

# The puts are serial, so that each is a log entry. They are fastest on one machine.
cluster = Cluster("a", has_namespaces=True)
cluster.connect_client().run_setup(f"""
  (for-each (lambda (index) (dataset-put! index index))
            (iota {10 if IS_CONTROL else 11000}))""", 120)
cluster.start_machines("bcd")
for index in range(ROUND_COUNT):
    try:
        cluster.start_machines("e", is_empty=True)
    except subprocess.CalledProcessError:
        break
    check_equal(f"voters after start {index + 1} of a fifth machine", 5,
                cluster._groups["e"].get_status()["catalog"]["voters"])
    check_equal("exit status of decommission", 0,
                cluster.run_command("decommission", "e").returncode)
    cluster.stop_machines("e")

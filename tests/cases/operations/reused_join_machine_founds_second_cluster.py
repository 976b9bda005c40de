# CAT6, DATA3 (docs/operations.md#as-a-service, #stored-data): all machines have `--join a`. Machine
# a is decommissioned, reset and started with that list. It rejoins or fails to start, and makes no
# second cluster. The control omits the decommission.
# case: severity=2 timeout=90
import atexit
import sys

from harness import IS_CONTROL, Cluster, check_condition, check_equal, run_alate

cluster = Cluster("a")
address, directory = cluster._get_addresses("a"), cluster._directories["a"]
cluster.start_machines("bc")
cluster.connect_client().run_setup("(dataset-put! 'close 101)")
if not IS_CONTROL:
    result = cluster.run_command("decommission", "a")
    check_condition(result.returncode == 0, "a decommissioned machine", result.stdout)
cluster.drain_node("a0")
cluster.stop_machines("a")
check_equal("the status of the reset", 0,
            run_alate("cluster", "reset", "--dir", directory).returncode)

atexit.register(run_alate, "cluster", "stop", "--dir", directory)
result = run_alate("cluster", "start", "--nodes=1", "--name-prefix=a", "--machine=a", "--threads=2",
                   "--max-memory=512M", "--base-port", address.rpartition(":")[2],
                   "--dir", directory, "--join", address)
if result.returncode != 0 and not IS_CONTROL:
    sys.exit(0)
result = run_alate("eval", "--connect", address, """
  (guard (raised ((dataset-error? raised) #f)) (dataset-put! 'close 999))
  (dataset-ref 'close)""")
check_equal("the value of the name", "101", result.stdout.strip())

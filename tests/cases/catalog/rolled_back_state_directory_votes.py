# As rolled_back_disk_votes, but the rollback includes the rest of DIR, so no file on the machine
# shows it. A confirmed name never gets another value; a put may raise instead.
# case: severity=1
import os
import shutil
import time

from harness import IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_equal, wait_until

cluster = Cluster("abc", has_namespaces=True)
state_directory = cluster._directories["c"]
snapshot_directory = TEMPORARY_DIRECTORY / "snapshot"
cluster.stop_machines("bc")
shutil.copytree(state_directory, snapshot_directory,
                ignore=shutil.ignore_patterns("member.json", "sockets", "*.socket"))
# Like a rollback, a hard link keeps the birth time. The file is only ever replaced.
os.link(state_directory / "data/member.json", snapshot_directory / "data/member.json")
cluster.start_machines("c")
cluster.resume_catalog("b")
cluster.connect_client().run_setup("(dataset-put! 'rate 1) (sleep 1)")
cluster.kill_machines("ac")
time.sleep(0.5)
if not IS_CONTROL:
    shutil.rmtree(state_directory)
    snapshot_directory.rename(state_directory)

cluster.start_machines("bc")
client = cluster.connect_client()
check_equal("whether the put of another value raises", "#t",
            client.evaluate_source("(captured-error? (capture-error (dataset-put! 'rate 2)))"))
cluster.start_machines("a")
READ_SOURCE = "(capture-error (dataset-ref 'rate))"
wait_until(lambda: client.evaluate_source(READ_SOURCE) == "1", 20)
check_equal("the value once all three machines run", "1", client.evaluate_source(READ_SOURCE))

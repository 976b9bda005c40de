# The block device of one of three machines is rolled back while the only machine that can
# recognize that is down. A confirmed name never gets another value; a put may raise instead.
# case: severity=1
import os
import shutil
import time

from harness import IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_equal

cluster = Cluster("abc", has_namespaces=True)
data_directory = cluster._directories["c"] / "data"
snapshot_directory = TEMPORARY_DIRECTORY / "snapshot"
cluster.stop_machines("bc")
shutil.copytree(data_directory, snapshot_directory, ignore=shutil.ignore_patterns("member.json"))
# Like a rollback, a hard link keeps the birth time. The file is only ever replaced.
os.link(data_directory / "member.json", snapshot_directory / "member.json")
cluster.start_machines("c")
cluster.resume_catalog("b")
cluster.connect_client().run_setup("(dataset-put! 'rate 1) (sleep 1)")
cluster.kill_machines("ac")
time.sleep(0.5)
if not IS_CONTROL:
    shutil.rmtree(data_directory)
    snapshot_directory.rename(data_directory)

cluster.start_machines("bc")
check_equal("whether the put of another value raises", "#t", cluster.connect_client(
).evaluate_source("(captured-error? (capture-error (dataset-put! 'rate 2)))"))

"""Drains and restarts every node while bench/main_job runs on the cluster."""

import subprocess
import sys

from harness import EXECUTABLE, IS_SANITIZED, REPOSITORY_ROOT


def test_rolling_restart_under_the_main_job_loses_no_job_message_or_dataset(alate):
    cluster = alate.start_cluster(2, machine_count=2)
    # The driver exits with 1 if a job fails, an answer is wrong, or a tick is lost or reordered.
    command = [sys.executable, REPOSITORY_ROOT / "bench/main_job/run.py", f"--alate={EXECUTABLE}",
               f"--connect={cluster.address}", f"--duration={40 if IS_SANITIZED else 12}",
               "--clients=2", "--shards=16", "--shard-mb=0.2", "--rate-scale=0.1",
               "--batch-jobs=0", "--live-positions=400", "--tick-rate=400", "--timeout=400"]
    with subprocess.Popen(command, env=alate.environment, text=True, stdout=subprocess.PIPE,
                          stderr=subprocess.STDOUT) as driver:
        assert any("running the load" in line for line in driver.stdout)
        for name in cluster.get_nodes():
            cluster.run_client("drain", name)
            cluster.restart_node(name)
        output = driver.stdout.read()
    assert driver.returncode == 0, output
    # The driver stores 16 shards and the FX rates.
    assert cluster.evaluate("(length (dataset-map (lambda (shard) #t) (datasets)))") == "17"

# `alate kill --user` ends the user's processes at once, also if the user has many running jobs.
# The control has one job.
# case: timeout=150 severity=3
import subprocess
import time

from harness import ALATE, IS_CONTROL, Cluster, check_condition, check_equal

MAX_KILL_SECONDS = 3
cluster = Cluster("abc")
client = cluster.connect_client()
client.run_setup(f"""
(parallel-map (lambda (index) (job-submit index (lambda () (sleep 100000))) #t)
              (iota {1 if IS_CONTROL else 2000}))
(monitor (spawn-daemon 'a0 (lambda () (sleep 100000))))""", timeout=80)
start_time = time.monotonic()
with subprocess.Popen([ALATE, "kill", "--user=alice", "--connect", cluster._get_addresses("a")]):
    check_equal("the daemon's state", "ended", client.evaluate_source("(recv (_ 'ended))", 60))
    seconds = time.monotonic() - start_time
check_condition(seconds < MAX_KILL_SECONDS, f"a kill within {MAX_KILL_SECONDS} s",
                f"{seconds:.1f} s")

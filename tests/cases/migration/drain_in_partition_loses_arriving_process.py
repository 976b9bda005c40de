# `alate drain` exits with 0 only once the node can be switched off, so switching it
# off does not lose a process whose migration to that node a partition has interrupted.
# case: timeout=90 severity=1
import contextlib
import time

from harness import (IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_equal, pause_processes,
                     write_file)

SOURCE, DESTINATION = "b1", "a1"

cluster = Cluster(node_count=2, has_namespaces=True)
client = cluster.connect_client()
client.run_setup(f"""
  (define (reply-once) (recv (('call from _) (reply from 'alive))))
  (define (run-daemon)
    (migrate! '{DESTINATION})
    (migrate! '{SOURCE})
    (reply-once)
    (do () ((file-exists? "{TEMPORARY_DIRECTORY}/start")) (sleep 0.01))
    (capture-error (migrate! '{DESTINATION}))
    (reply-once))
  (define daemon (spawn-daemon '{SOURCE} run-daemon))
  (call daemon 'status)
  (sleep 0.5)""")
source_pid, destination_pid = map(cluster.get_node_pid, (SOURCE, DESTINATION))


def drain_and_switch_off(node: str) -> None:
    if cluster.run_command("drain", node, "--timeout=10").returncode == 0:
        cluster.kill_node(node)


with contextlib.ExitStack() as partition:
    # The pauses make the partition begin between the destination's vote and the source's commit.
    with pause_processes([destination_pid]):
        write_file("start", "")
        time.sleep(0.3)
        source_pause = contextlib.ExitStack()
        source_pause.enter_context(pause_processes([source_pid]))
    with source_pause:
        time.sleep(0.3)
        partition.enter_context(cluster.partition_hosts("b", "acx"))
    time.sleep(8)
    if not IS_CONTROL:
        drain_and_switch_off("a1")
time.sleep(10)
if IS_CONTROL:
    drain_and_switch_off("a1")
check_equal("the daemon's reply", "alive",
            client.evaluate_source("(capture-error (call daemon 'status 15))"))

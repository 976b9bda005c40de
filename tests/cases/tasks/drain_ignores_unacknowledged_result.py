# `alate drain` exits with 0 only once the node can be switched off. A task with an
# effect finishes on that node while packets to its awake client are dropped, for less than the
# failure timeout. The control leaves the node on until the packets flow again.
# case: severity=1
import contextlib
import time

from harness import IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_equal, write_file

cluster = Cluster(has_namespaces=True)
client = cluster.connect_client(host="y")
client.run_setup(f"""
  (define parent (self))
  (define (run-task)
    (send parent (current-node))
    (do () ((file-exists? "{TEMPORARY_DIRECTORY}/finish") 42) (sleep 0.01)))
  (define task (async run-task))""")
node = client.evaluate_source("(recv)")
time.sleep(1)
with contextlib.ExitStack() as outage:
    outage.enter_context(cluster.partition_hosts(node[0], "y"))
    start_time = time.monotonic()
    write_file("finish", "")
    exit_status = cluster.run_command("drain", node, "--timeout=2").returncode
    print(f"drain exited with {exit_status} after {time.monotonic() - start_time:.1f} s")
    if exit_status == 0 and not IS_CONTROL:
        # The packets stay dropped, because the kernel of a switched-off machine retransmits none.
        cluster.kill_machines(node[0])
    else:
        outage.close()
    check_equal("the task's result", "42",
                client.evaluate_source("(capture-error (await task 20))"))

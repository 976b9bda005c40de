# With four machines, a process on d joins a group while c and d are cut off. Then c's processes
# crash and its link returns. `group-members` raises or lists the member. The control has no crash.
# Promise: docs/tasks.md#process-groups, a join returns once every lookup reflects it, and a lookup
# raises if a node with members is unreachable.
# case: timeout=90 severity=1
import time

from harness import IS_CONTROL, Cluster, check_condition

cluster = Cluster("abcd", has_namespaces=True)
reader = cluster.connect_client()
joiner = cluster.connect_client(host="y")
with cluster.partition_hosts("dy", "abx"):
    with cluster.partition_hosts("c", "abx"):
        time.sleep(6)
        joiner.run_setup("""
          (define parent (self))
          (spawn 'd0 (lambda () (group-join! 'pricers) (send parent 'joined) (recv)))
          (recv)""")
        if not IS_CONTROL:
            cluster.kill_machines("c")
    time.sleep(8)
    outputs = [reader.evaluate_source(f"(capture-error (length {source}))") for source in (
        "(group-members 'pricers)",
        "(await (async 'a0 (lambda () (group-members 'pricers))))")]
check_condition(all(output == "1" or output.startswith("(error") for output in outputs),
                "1 member or an error, on the client and on a0", outputs)

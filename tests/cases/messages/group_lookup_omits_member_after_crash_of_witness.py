# With four machines, a process on d tries to join a group while c and d are cut off. Then c's
# processes crash and its link returns. Unless the join was refused, `group-members` raises or lists
# the member. The control has no crash.
# case: timeout=90 severity=1
import time

from harness import IS_CONTROL, Cluster, check_condition

cluster = Cluster("abcd", has_namespaces=True)
reader = cluster.connect_client()
joiner = cluster.connect_client(host="y")
with cluster.partition_hosts("dy", "abx"):
    with cluster.partition_hosts("c", "abx"):
        time.sleep(6)
        result = joiner.evaluate_source("""
          (let ((parent (self)))
            (spawn 'd0 (lambda ()
                         (send parent (guard (error ((node-down-error? error) 'node-down))
                                        (group-join! 'pricers)
                                        'joined))
                         (recv)))
            (recv))""")
        if not IS_CONTROL:
            cluster.kill_machines("c")
    time.sleep(8)
    outputs = [reader.evaluate_source(f"(capture-error (length {source}))") for source in (
        "(group-members 'pricers)",
        "(await (async 'a0 (lambda () (group-members 'pricers))))")]
check_condition(result in ("joined", "node-down"), "joined or node-down", result)
count = "1" if result == "joined" else "0"
check_condition(all(output == count or output.startswith("(error") for output in outputs),
                f"{count} members or an error, on the client and on a0", outputs)

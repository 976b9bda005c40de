# `alate drain` exits with 0 only once the node can be switched off, so stopping it
# then does not lose the result of a sleeping client's finished task.
# case: severity=1
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

cluster = Cluster("abc", has_namespaces=True)
client = cluster.connect_client(host="y")
client.run_setup("(define task (async 'c0 (lambda () (sleep 2) 42))) (sleep 0.5)")
with pause_processes([client.process.pid]), cluster.partition_hosts("y", "abc"):
    time.sleep(7)
    result = cluster.run_command("drain", "c0", "--timeout=5")
    print(result.stdout.strip())
    if result.returncode == 0 and not IS_CONTROL:
        cluster.stop_machines("c")
check_equal("the result", "42", client.evaluate_source("(capture-error (await task))", 40))

# A restart never duplicates the drained processes of a `--load` program, also if the server
# that holds them is paused during the restart. The restart may instead wait or fail.
# case: timeout=90 severity=2
import contextlib
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, check_equal, pause_processes, write_file

program_path = write_file("service.scm", """
  (define (serve-calls) (recv (('call from _) (reply from (current-node)) (serve-calls))))
  (call (spawn (lambda () (group-join! 'service) (serve-calls))) 'ping)""")
LIST_NODES = "(map (lambda (pid) (call pid 'ping)) (group-members 'service))"
cluster = Cluster("abc", has_namespaces=True)
group = cluster._groups["a"]
try:
    group.close()
    group.start_nodes(1, cluster._ports["a"], "--machine=a", "--name-prefix=a", "--max-memory=512M",
                      f"--listen-host={cluster._hosts['a'][0]}", f"--load={program_path}",
                      f"--join={cluster._get_addresses('bc')}")
    client = cluster.connect_client()
    cluster.drain_node("a0")
    holder = client.evaluate_source(f"(car {LIST_NODES})")
    with ThreadPoolExecutor() as pool:
        with pause_processes([] if IS_CONTROL else [cluster.get_node_pid(holder)]):
            restart = pool.submit(cluster.restart_node, "a0")
            time.sleep(8)
        with contextlib.suppress(subprocess.CalledProcessError):
            restart.result()
    time.sleep(15)
    print("nodes of the service:", client.evaluate_source(LIST_NODES))
    check_equal("service count 15 s after the pause", "1",
                client.evaluate_source(f"(length {LIST_NODES})"))
finally:
    group.close()

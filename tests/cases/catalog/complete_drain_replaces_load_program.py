# A restart adopts a --load program that a drain has moved completely, also if a server was paused
# when the last process left. The control does not pause the server.
# case: timeout=120 severity=1
import atexit
import signal
import time

from harness import (IS_CONTROL, TEMPORARY_DIRECTORY, ALATE, Cluster, NodeGroup, check_equal,
                     pause_processes, send_signal, wait_until, write_file)

program_path = write_file("services.scm", """
(spawn (lambda ()
         (group-join! 'counter)
         (let loop ((count 1)) (recv (('call from _) (reply from count) (loop (+ count 1)))))))
(spawn (lambda ()
         (group-join! 'pricer)
         (let loop ()
           (recv (('price seconds) (parallel-map (lambda (index) (sleep seconds)) (iota 1))))
           (loop))))""")
cluster = Cluster("a", 3)
group = NodeGroup([ALATE], TEMPORARY_DIRECTORY / "b")
atexit.register(group.close)
group.start_nodes(1, cluster._ports["a"] + 3, "--name-prefix=b", "--machine=b", "--threads=2",
                  "--join", cluster._get_addresses("a"), f"--load={program_path}")
client = cluster.connect_client()
client.run_setup("(sleep 1) (define counter (car (group-members 'counter)))")
check_equal("the counts", "(1 2 3)",
            client.evaluate_source("(map (lambda (index) (call counter index)) (iota 3))"))
client.run_setup("(send (car (group-members 'pricer)) '(price 4)) (sleep 0.2)")
cluster.run_command("drain", "b0", "--timeout=1")
counter_node = client.evaluate_source("(cdr (assq 'node (process-info counter)))")
with pause_processes([] if IS_CONTROL else [cluster.get_node_pid(counter_node)]):
    time.sleep(12)
time.sleep(4)
cluster.drain_node("b0")
check_equal("the count after the drain", "4", client.evaluate_source("(call counter 0)"))
check_equal("the number of pricers", "1",
            client.evaluate_source("(length (group-members 'pricer))"))

send_signal([group.get_pids()["b0"]], signal.SIGTERM)
check_equal("b0 has exited", True, wait_until(lambda: "b0" not in group.get_pids(), 40))
group.restart_node("b0")
check_equal("the count after the restart", "5", client.evaluate_source(
    "(begin (sleep 2) (call (car (group-members 'counter)) 0))"))

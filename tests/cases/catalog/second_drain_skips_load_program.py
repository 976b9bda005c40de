# A restart runs the --load program again if the drain moved only some of its processes, also if
# they had left the node and returned in a rolling restart. The pricer cannot move, because it waits
# in a map. The control omits the rolling restart.
# case: timeout=120 severity=2
import signal

from harness import IS_CONTROL, Cluster, check_equal, send_signal, wait_until, write_file

program_path = write_file("services.scm", """
(spawn (lambda () (let loop () (display (recv)) (loop))))
(spawn (lambda ()
         (group-join! 'pricer)
         (let loop ()
           (recv (('price seconds) (parallel-map (lambda (index) (sleep seconds)) (iota 4))))
           (loop))))""")
OPTIONS = [f"--load={program_path}", "--drain-timeout=3"]
COUNT_SOURCE = "(begin (sleep 1) (length (group-members 'pricer)))"

cluster = Cluster("a")
cluster.start_machines("b", options=OPTIONS)
client = cluster.connect_client()
for machine in "" if IS_CONTROL else "ba":
    cluster.drain_node(f"{machine}0")
    cluster.stop_machines(machine)
    cluster.start_machines(machine, options=OPTIONS if machine == "b" else [])
check_equal("the number of pricers before SIGTERM", "1", client.evaluate_source(COUNT_SOURCE))
client.run_setup("(send (car (group-members 'pricer)) '(price 60)) (sleep 1)")

send_signal([cluster.get_node_pid("b0")], signal.SIGTERM)
check_equal("b0 has exited", True,
            wait_until(lambda: "b0" not in cluster._groups["b"].get_pids(), 40))
cluster.restart_node("b0")
check_equal("the number of pricers after the restart", "1", client.evaluate_source(COUNT_SOURCE))

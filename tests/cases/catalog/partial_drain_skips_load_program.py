# A restart runs the --load program again if the drain moved only some of its processes. The pricer
# cannot move, because it waits in a map. The control has no second process.
# case: timeout=120 severity=2
import atexit
import signal

from harness import (IS_CONTROL, TEMPORARY_DIRECTORY, ALATE, Cluster, NodeGroup, check_equal,
                     send_signal, wait_until, write_file)

PRICER_SOURCE = """
(spawn (lambda ()
         (group-join! 'pricer)
         (let loop ()
           (recv (('price seconds) (parallel-map (lambda (index) (sleep seconds)) (iota 4))))
           (loop))))"""
LOGGER_SOURCE = "(spawn (lambda () (let loop () (display (recv)) (loop))))"
COUNT_SOURCE = "(begin (sleep 2) (length (group-members 'pricer)))"

program_path = write_file("services.scm", PRICER_SOURCE + ("" if IS_CONTROL else LOGGER_SOURCE))
cluster = Cluster("a")
group = NodeGroup([ALATE], TEMPORARY_DIRECTORY / "b")
atexit.register(group.close)
group.start_nodes(1, cluster._ports["a"] + 1, "--name-prefix=b", "--machine=b", "--threads=2",
                  "--join", cluster._get_addresses("a"), f"--load={program_path}")
client = cluster.connect_client()
check_equal("the number of pricers before the restart", "1", client.evaluate_source(COUNT_SOURCE))
client.run_setup("(send (car (group-members 'pricer)) '(price 60)) (sleep 1)")

send_signal([group.get_pids()["b0"]], signal.SIGTERM)
check_equal("b0 has exited", True, wait_until(lambda: "b0" not in group.get_pids(), 80))
group.restart_node("b0")
check_equal("the number of pricers after the restart", "1", client.evaluate_source(COUNT_SOURCE))

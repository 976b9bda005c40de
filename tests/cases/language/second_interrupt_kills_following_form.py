# A second Ctrl-C does not let the linked processes of the first interrupted evaluation end a later
# form, if their node was paused for a second. The control omits the second Ctrl-C.
# case: severity=3
import signal
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

cluster = Cluster("ab")
client = cluster.connect_client()


def interrupt_evaluation() -> None:
    client.process.send_signal(signal.SIGINT)
    client.read_output()


client.submit_source("(begin (spawn-link 'b0 (lambda () (recv))) (recv))")
time.sleep(1)
with pause_processes([cluster.get_node_pid("b0")]):
    interrupt_evaluation()
    if not IS_CONTROL:
        client.submit_source("(sleep 10)")
        time.sleep(0.4)
        interrupt_evaluation()
    client.submit_source("(begin (sleep 2) 'finished)")
    time.sleep(0.4)
check_equal("the result of the following form", "finished", client.read_output())

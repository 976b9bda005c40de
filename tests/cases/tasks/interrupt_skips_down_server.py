# Ctrl-C kills every process that the evaluation started, on every node. A process on a
# server that is paused at that moment must end once the server is reachable again.
# case: severity=2
import signal
import time

from harness import IS_CONTROL, Cluster, check_condition, pause_processes, send_signal, wait_until

cluster = Cluster(has_namespaces=True)
client = cluster.connect_client()
client.run_setup("(define order-count (box 0))")
client.submit_source("""
(begin
  (spawn 'b0 (lambda () (let loop () (capture-error (box-add! order-count 1)) (sleep 0.05) (loop))))
  (sleep 1000))""")
time.sleep(1)
with pause_processes([] if IS_CONTROL else cluster.get_pids("b")):
    time.sleep(7)
    send_signal([client.process.pid], signal.SIGINT)
    output = client.read_output(5)
output = output if "interrupted" in output else client.read_output()
check_condition("interrupted" in output, "error: interrupted", output)
time.sleep(5)


def count_new_orders() -> str:
    return client.evaluate_source(
        "(let ((count (unbox order-count))) (sleep 1) (- (unbox order-count) count))")


check_condition(wait_until(lambda: count_new_orders() == "0", 10),
                "no effect of the interrupted evaluation 15 s after b0 resumed",
                f"{count_new_orders()} updates per second")

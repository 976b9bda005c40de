# A process that does not use a box answers while the home of that box is paused, even after an
# unrelated `define`. The control omits the `define`.
# case: severity=3
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

cluster = Cluster()
client = cluster.connect_client()
client.run_setup("""(define (get-rate) 1)
  (define counters (await (async 'c0 (lambda () (map box (iota 20 (get-rate)))))))""")
if not IS_CONTROL:
    client.run_setup("(define (get-rate) 2)")
SOURCE = """(capture-error
  (call (spawn 'a0 (lambda () (recv (('call from _) (reply from (length counters)))))) 0 2))"""
with pause_processes([cluster.get_node_pid("c0")]):
    results = [client.evaluate_source(SOURCE) for _ in range(5)]
cluster.kill_node("c0")
time.sleep(0.5)
results.append(client.evaluate_source(SOURCE))
check_equal("the replies", ["20"] * 6, results)

# A node that was paused during many small puts uses the catalog again once it
# resumes, and does not serve a dataset that is dropped afterwards.
# case: exclusive timeout=180 severity=1
import contextlib
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

# 50,000 values of 1.8 KB, which are stored in their catalog records.
PUT_SOURCE = """
(parallel-map (lambda (task-index)
                (do ((index 0 (+ index 1))) ((= index 250))
                  (dataset-put! (list 'quote-history task-index index) (make-f64vector 230 0.5))))
              (iota 200))"""

cluster = Cluster("a", node_count=3, max_memory="2G", has_namespaces=True)
with contextlib.nullcontext() if IS_CONTROL else pause_processes([cluster.get_node_pid("a2")]):
    time.sleep(5)
    client = cluster.connect_client()
    client.run_setup(PUT_SOURCE, timeout=120)
time.sleep(20)


def evaluate_on_node(node: str, source: str) -> str:
    return client.evaluate_source(f"(run-on-node '{node} (lambda () (capture-error {source})))")


check_equal("put", "ok", evaluate_on_node("a0", "(dataset-put! '(rate 1) 5 '(a0)) 'ok"))
check_equal("value before the drop", "5", evaluate_on_node("a2", "(dataset-ref '(rate 1))"))
check_equal("drop", "ok", evaluate_on_node("a0", "(dataset-drop! '(rate 1)) 'ok"))
time.sleep(5)
check_equal("value 5 s after the drop, and listing, on a2", ["dropped", "()"], [
    evaluate_on_node("a2", "(guard (raised ((dataset-error? raised) 'dropped))"
                           " (dataset-ref '(rate 1)))"),
    evaluate_on_node("a2", "(datasets '(rate))")])

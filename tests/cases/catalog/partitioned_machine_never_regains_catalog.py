# A machine that was cut off during many small puts uses the catalog again once
# the partition has healed, and does not serve a dataset that is dropped afterwards.
# case: exclusive timeout=240 severity=1
import contextlib
import time

from harness import IS_CONTROL, Cluster, check_equal

# 50,000 values of 1.8 KB, which are stored in their catalog records.
PUT_SOURCE = """
(parallel-map (lambda (task-index)
                (do ((index 0 (+ index 1))) ((= index 50))
                  (dataset-put! (list 'quote-history task-index index) (make-f64vector 230 0.5))))
              (iota 1000))"""

cluster = Cluster("abc", max_memory="2G", has_namespaces=True)
time.sleep(2)
with contextlib.nullcontext() if IS_CONTROL else cluster.partition_hosts("c", "abx"):
    time.sleep(6)
    client = cluster.connect_client()
    client.run_setup(PUT_SOURCE, timeout=150)
time.sleep(30)


def evaluate_on_node(node: str, source: str) -> str:
    return client.evaluate_source(f"(run-on-node '{node} (lambda () (capture-error {source})))")


check_equal("put", "ok", evaluate_on_node("a0", "(dataset-put! '(rate 1) 5 '(a0)) 'ok"))
check_equal("value before the drop", "5", evaluate_on_node("c0", "(dataset-ref '(rate 1))"))
check_equal("drop", "ok", evaluate_on_node("a0", "(dataset-drop! '(rate 1)) 'ok"))
time.sleep(5)
check_equal("value 5 s after the drop, and listing, on c0", ["dropped", "()"], [
    evaluate_on_node("c0", "(guard (raised ((dataset-error? raised) 'dropped))"
                           " (dataset-ref '(rate 1)))"),
    evaluate_on_node("c0", "(datasets '(rate))")])

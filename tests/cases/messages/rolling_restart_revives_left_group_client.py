# A client that has left its groups and crashed does not fail their lookups after the restart of a
# machine that missed the leave. Some server runs throughout. The control does not restart a and b.
# case: timeout=90 severity=2
import time

from harness import IS_CONTROL, Cluster, check_equal

GROUPS = "(map (lambda (index) (string->symbol (number->string index))) (iota 12))"
COUNT_FAILURES = f"""
  (length (filter (lambda (group) (captured-error? (capture-error (group-members group))))
                  {GROUPS}))"""

cluster = Cluster("abc")
subscriber = cluster.connect_client()
subscriber.run_setup(f"(for-each group-join! {GROUPS})")
time.sleep(2)
cluster.stop_machines("c")
subscriber.run_setup(f"(for-each group-leave! {GROUPS})")
time.sleep(2)
subscriber.process.kill()
for machine in "" if IS_CONTROL else "ab":
    cluster.stop_machines(machine)
    cluster.start_machines(machine)
    cluster.resume_catalog("c")
observer = cluster.connect_client(user="bob")
check_equal("the failed lookups before c starts", "0", observer.evaluate_source(COUNT_FAILURES))
cluster.start_machines("c")
time.sleep(3)
check_equal("the failed lookups", "0", observer.evaluate_source(COUNT_FAILURES))

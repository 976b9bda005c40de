"""A call that a partition has lost raises promptly, also if its caller keeps migrating."""
# case: severity=2
import time

from harness import IS_CONTROL, Cluster, check_condition

MAX_REPORT_SECONDS = 10
cluster = Cluster("abc", node_count=2, has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (define parent (self))
  (define server
    (spawn 'a0 (lambda () (let loop () (recv (('call from _) (reply from #t))) (loop)))))
  (define caller
    (spawn 'b0 (lambda ()
                 (call server 'first)
                 (recv)
                 (let* ((start-time (current-second))
                        (outcome (capture-error (call server 'second))))
                   (send parent (list (- (current-second) start-time) outcome))
                   (recv)))))
  (sleep 0.3)""")
with cluster.partition_hosts("b", "c"):
    client.run_setup(f"""
      (migrate! server 'c0)
      (send caller 'start)
      (sleep 0.5)
      (migrate! server 'a1)
      (migrate! server 'b0)
      (sleep 0.2)
      (spawn (lambda ()
               (for-each (lambda (node) (migrate! caller node) (sleep 1))
                         (concatenate (make-list {0 if IS_CONTROL else 8} '(b1 a1))))))""")
    time.sleep(5)
report = client.evaluate_source("(recv (report report) (after 25 '(inf none)))")
check_condition(float(report.strip("(").split()[0]) < MAX_REPORT_SECONDS,
                f"a result or an error within {MAX_REPORT_SECONDS} s", report)

# A write to a remote box that raises an error other than node-down was not applied, also
# if it is combined with another process's read of a content that exceeds the node's --max-memory.
# case: severity=1
from harness import IS_CONTROL, Cluster, check_condition

cluster = Cluster("a", max_memory="64M", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (define events (box (list (make-f64vector 8000000 1.0))))
  (define (read-repeatedly) (capture-error (unbox events)) (read-repeatedly))
  (define (add-events)
    (map (lambda (index) (capture-error (set-box! events (cons index (unbox events)))))
         (iota 50)))""")
if not IS_CONTROL:
    client.run_setup("""
      (do ((index 0 (+ index 1))) ((= index 4)) (spawn 'a0 read-repeatedly))
      (sleep 1)""")
client.run_setup("(define results (run-on-node 'a0 add-events))")
returned_count = client.evaluate_source("(length (remove captured-error? results))")
applied_count = client.evaluate_source("(- (length (unbox events)) 1)")
check_condition(returned_count == applied_count,
                f"{returned_count} writes applied, as many as returned",
                f"{applied_count}; {client.evaluate_source('(find captured-error? results)')}")

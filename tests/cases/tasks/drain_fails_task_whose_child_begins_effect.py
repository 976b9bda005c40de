# case: severity=2
"""A drain must let a task finish or rerun it, also if its process on another server begins an
outside effect at that moment."""

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc")
client = cluster.connect_client()
client.run_setup(f"""
  (define total (box 0))
  (define (record-price delay) (sleep delay) (box-add! total 1))
  (define (run-task index)
    (let ((delay (+ 2 (* index 0.0005))))
      {"(record-price delay)" if IS_CONTROL else
       "(run-on-node 'c0 (lambda () (record-price delay)))"}))
  (define tasks (map (lambda (index) (async (lambda () (run-task index)))) (iota 3000)))
  (sleep 2.3)""")
cluster.drain_node("b0")
check_equal("(errors total)", "(() 3000)", client.evaluate_source("""
  (let ((results (map (lambda (task) (capture-error (await task))) tasks)))
    (list (delete-duplicates (filter captured-error? results)) (unbox total)))"""))

# A client that reads a dataset every 0.5 s stops getting its value within a few seconds of
# the drop, also if it reaches no server.
# case: severity=1
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("a", has_namespaces=True)
owner = cluster.connect_client()
reader = cluster.connect_client(host="y")
owner.run_setup("(dataset-put! 'rate 0.031)")
reader.run_setup("(dataset-ref 'rate)")
with cluster.partition_hosts("" if IS_CONTROL else "y", "a"):
    owner.run_setup("(dataset-drop! 'rate)")
    output = reader.evaluate_source("""
      (do ((read-count 0 (+ read-count 1))
           (result #f (guard (raised (#t 'raised)) (dataset-ref 'rate))))
          ((= read-count 24) result)
        (sleep 0.5))""")
check_equal("(dataset-ref 'rate) 12 s after the drop", "raised", output)

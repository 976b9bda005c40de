# A put of a small record under the name of a large dataset raises a dataset error, also on a client
# whose share is smaller than that dataset. The control puts a vector.
# case: severity=3
from harness import IS_CONTROL, Cluster, check_equal

DEFINITION = "(define-record-type curve (make-curve points) curve? (points get-points))"
cluster = Cluster("a", max_memory="1G")
cluster.connect_client().run_setup(f"""{DEFINITION}
  (dataset-put! 'curve (make-curve (make-f64vector 10000000 1.0)))""")
result = cluster.run_command("eval", "--user=alice", "--max-memory=64M", f"""{DEFINITION}
  (guard (raised ((dataset-error? raised) 'conflict))
    (dataset-put! 'curve ({"vector" if IS_CONTROL else "make-curve"} (f64vector 2.0))))""")
check_equal("the result of the put", "conflict", result.stdout.strip())

# A stored procedure keeps its compiled code. After an upgrade that compiles its source to other
# code, a put of that source is refused, and the stored procedure still runs. The control puts the
# stored procedure itself.
# case: severity=3
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("a")
cluster.restart_from_archive("a", "tests/golden/stored_digests_1.tar.xz")
client = cluster.connect_client("ann")
client.run_setup('(load "tests/golden/stored_digests.scm")')
procedure = "(dataset-ref 'cell-program)" if IS_CONTROL else "run-cell-program"
check_equal("the put", "stored" if IS_CONTROL else "refused", client.evaluate_source(f"""
(guard (raised ((dataset-error? raised) 'refused))
  (dataset-put! 'cell-program {procedure})
  'stored)"""))
check_equal("whether the stored procedure gives its result", "#t", client.evaluate_source(
    "(equal? ((dataset-ref 'cell-program) 4) expected-cell-result)"))

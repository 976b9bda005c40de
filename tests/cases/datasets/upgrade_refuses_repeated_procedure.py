# After an upgrade from 0.2.0, a put of a procedure with the source of the stored one succeeds.
# The control puts the stored procedure itself.
# case: severity=3
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("a")
cluster.restart_from_archive("a", "tests/golden/stored_digests_1.tar.xz")
client = cluster.connect_client("ann")
client.run_setup('(load "tests/golden/stored_digests.scm")')
procedure = "(dataset-ref 'cell-program)" if IS_CONTROL else "run-cell-program"
check_equal("the put", "stored", client.evaluate_source(f"""
(guard (raised ((dataset-error? raised) 'refused))
  (dataset-put! 'cell-program {procedure})
  'stored)"""))

# After an upgrade from 0.2.0, a put of the same value restores a dropped dataset whose record type
# a macro has named. The archive is a stopped store of 2491d04, on which the user `ann` put and
# dropped `desks` and `positions` with the definitions below. The control puts `positions`.
# case: severity=3
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("a")
cluster.restart_from_archive("a", "tests/golden/stored_dropped_records_1.tar.xz")
client = cluster.connect_client("ann")
client.run_setup("""
  (define-syntax define-key-type
    (syntax-rules ()
      ((_ constructor accessor) (define-record-type key (constructor id) key? (id accessor)))))
  (define-key-type make-desk desk-id)
  (define-record-type position (make-position id) position? (id position-id))""")
arguments = "'positions (list (make-position 1))" if IS_CONTROL else "'desks (list (make-desk 1))"
check_equal("the put", "stored", client.evaluate_source(
    f"(capture-error (dataset-put! {arguments}) 'stored)"))

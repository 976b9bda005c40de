# DATA3: a dataset that was dropped in 0.2.0 and restored in this version accepts only values that
# are `equal?` to the restored one, and keeps its value. The control uses a name that 0.2.0 has not
# stored.
# case: severity=1
from harness import IS_CONTROL, Cluster, check_equal

NAME = "new-desks" if IS_CONTROL else "desks"
cluster = Cluster("a")
cluster.restart_from_archive("a", "tests/golden/stored_dropped_records_1.tar.xz")
client = cluster.connect_client("ann")
client.run_setup(f"""
  (define-syntax define-key-type
    (syntax-rules ()
      ((_ constructor accessor) (define-record-type key (constructor id) key? (id accessor)))))
  (define-key-type make-desk desk-id)
  (define-key-type make-book book-id)
  (define name '{NAME})
  (define (try-put value)
    (guard (raised ((dataset-error? raised) 'refused)) (dataset-put! name value) 'stored))
  (dataset-put! name (list (make-desk 1)))
  (define first-value (dataset-ref name))""")
is_equal = client.evaluate_source("(equal? first-value (list (make-book 1)))") == "#t"
if IS_CONTROL:
    check_equal("equal? of the values", False, is_equal)
expected_outcome = "stored" if is_equal else "refused"
for preparation in ("#t", "(dataset-drop! name)"):
    check_equal(f"the puts of other values after {preparation}", f"(refused {expected_outcome})",
                client.evaluate_source(f"""
      (begin {preparation}
             (let ((outcome (try-put (list (make-book 2)))))
               (list outcome (try-put (list (make-book 1))))))"""))
    check_equal("the put of the first value", "stored",
                client.evaluate_source("(try-put (list (make-desk 1)))"))
    check_equal("equal? of the dataset and its first value", "#t",
                client.evaluate_source("(equal? first-value (dataset-ref name))"))
check_equal("desk-id in a new client", "1", cluster.connect_client("bob").evaluate_source(f"""
  (begin
    (define-syntax define-key-type
      (syntax-rules ()
        ((_ constructor accessor) (define-record-type key (constructor id) key? (id accessor)))))
    (define-key-type make-desk desk-id)
    (capture-error (desk-id (car (dataset-ref '{NAME})))))"""))

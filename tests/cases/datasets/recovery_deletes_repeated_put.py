# A recovery on a lagging machine keeps a dataset that has since been dropped and put again with an
# `equal?` value of other bytes. The control puts the same bytes again.
# case: timeout=150 severity=1
from harness import IS_CONTROL, Cluster, check_equal, run_alate, wait_until

FIRST_VALUE = '(make-list 3000 (string-copy "EUR"))'
SECOND_VALUE = FIRST_VALUE if IS_CONTROL else f"(map string-copy {FIRST_VALUE})"
READ_SOURCE = """
  (remove (lambda (name) (eqv? 3001 (capture-error (with-dataset name length)))) (iota 12))"""

cluster = Cluster("abcde", has_namespaces=True)
cluster.connect_client().run_setup(
    f"(for-each (lambda (name) (dataset-put! name (cons name {FIRST_VALUE}))) (iota 12)) (sleep 2)")
cluster.stop_machines("a")
cluster.connect_client().run_setup(f"""
  (for-each (lambda (name) (dataset-drop! name) (dataset-put! name (cons name {SECOND_VALUE})))
            (iota 12))
  (sleep 2)""")
cluster.stop_machines("bcde")
for machine in "abcde":
    result = run_alate("cluster", "recover", "--dir", cluster._directories[machine],
                       *([] if machine == "a" else ["--follow"]))
    check_equal(f"exit status of cluster recover ({result.stdout})", 0, result.returncode)
cluster.start_machines("abcde")
client = cluster.connect_client()
wait_until(lambda: client.evaluate_source(READ_SOURCE, 60) == "()", 45)
check_equal("the unreadable datasets", "()", client.evaluate_source(READ_SOURCE, 60))

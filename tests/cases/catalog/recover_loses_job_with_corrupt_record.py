# `cluster recover` names each corrupt record, and the datasets and ended jobs of those records are
# restored from the commit markers. The control recovers undamaged files.
# case: timeout=120 severity=2
from harness import IS_CONTROL, Cluster, check_equal, run_alate, wait_until

CORRUPT_KEYS = [b"file/dataset/prices", b"file/job/outcome/first", b"file/job/result/second"]

cluster = Cluster("a")
cluster.connect_client().run_setup("""
  (dataset-put! 'prices (iota 5000))
  (for-each (lambda (name) (job-result (job-submit name (lambda () (iota 5000)))))
            '(first second))""")
database_path = cluster._directories["a"] / "data/etcd/member/snap/db"
check_equal("the database has the records", True,
            wait_until(lambda: all(key in database_path.read_bytes() for key in CORRUPT_KEYS), 30))
cluster.stop_machines("a")
for key in [] if IS_CONTROL else CORRUPT_KEYS:
    database_path.write_bytes(database_path.read_bytes().replace(key, key[:-1] + b"!"))
result = run_alate("cluster", "recover", "--dir", cluster._directories["a"])
check_equal(f"exit status of cluster recover ({result.stdout})", 0, result.returncode)
check_equal(f"number of reported records in {result.stdout}", 0 if IS_CONTROL else 3,
            result.stdout.count("Removed the corrupt record"))

cluster.start_machines("a")
client = cluster.connect_client()
SUMMARY = """(capture-error (list (datasets) (jobs) (with-dataset 'prices length)
                                  (length (job-result 'first)) (length (job-result 'second))))"""
EXPECTED = "((prices) (first second) 5000 5000 5000)"
wait_until(lambda: client.evaluate_source(SUMMARY) == EXPECTED, 30)
check_equal("listings and lengths", EXPECTED, client.evaluate_source(SUMMARY))

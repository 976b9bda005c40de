# A job without effects whose node is cut off for 4.2 s continues or starts again, as it does
# after a longer outage. It does not end as failed.
# case: severity=1
import time

from harness import IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_equal

cluster = Cluster(has_namespaces=True)
client = cluster.connect_client()
client.run_setup(f"""
  (sleep 4)
  (job-submit 'prices
              (lambda () (do () ((file-exists? "{TEMPORARY_DIRECTORY}/ready") 41) (sleep 0.1))))
  (for-each (lambda (name) (job-submit name (lambda () (+ 1 (job-result 'prices))))) (iota 6))""")
for machine in "ab":
    with cluster.partition_hosts(machine, "abc".replace(machine, "")):
        time.sleep(12 if IS_CONTROL else 4.2)
    time.sleep(4)
(TEMPORARY_DIRECTORY / "ready").touch()
check_equal("the results", "(42)", client.evaluate_source(
    "(delete-duplicates (map (lambda (name) (capture-error (job-result name 10))) (iota 6)))"))

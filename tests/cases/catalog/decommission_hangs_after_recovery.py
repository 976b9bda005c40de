# Step 4 of docs/operations.md#recovery ends after three of five machines are lost for good. Some
# files had all their replicas on those machines, so nothing can move: the command must succeed, or
# report the lost files, instead of waiting for its timeout (3600 s by default) at every attempt.
# The control drops the unreadable datasets first.
# case: timeout=150 severity=2
from harness import IS_CONTROL, Cluster, check_condition, check_equal, run_alate

cluster = Cluster("abcde", has_namespaces=True)
client = cluster.connect_client()
client.run_setup(
    "(sleep 3) (for-each (lambda (index) (dataset-put! index (iota 2000 index))) (iota 80))")
client.process.kill()
cluster.kill_machines("cde")
cluster.stop_machines("ba")
for machine, options in (("a", []), ("b", ["--follow"])):
    result = run_alate("cluster", "recover", "--dir", cluster._directories[machine], *options)
    check_equal(f"exit status of cluster recover ({result.stdout})", 0, result.returncode)
cluster.start_machines("ab")

client = cluster.connect_client()
client.run_setup("""
(define (is-lost? index) (captured-error? (capture-error (dataset-ref index))))
(define main-process (self))
(for-each (lambda (index) (spawn (lambda () (send main-process (list index (is-lost? index))))))
          (iota 80))
(define lost-names
  (filter-map (lambda (_) (recv ((index is-lost) (and is-lost index)))) (iota 80)))""",
                 timeout=60)
print("lost datasets:", client.evaluate_source("lost-names"))
if IS_CONTROL:
    client.run_setup("(for-each dataset-drop! lost-names)")
for machine in "cd":
    cluster.run_command("decommission", machine, "--timeout", 1)
result = cluster.run_command("decommission", "e", "--timeout", 75)
check_condition("The move continues" not in result.stdout,
                "decommission ends, or reports that files are lost", result.stdout)

# An `idempotent` job or task starts again when its node fails, also if it has migrated
# to that node. The node where it started stays up. The control kills the node of a job and of a
# task that have not migrated.
# case: severity=2
from harness import IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_equal, wait_until, write_file

cluster = Cluster(node_count=2)
client = cluster.connect_client()
client.run_setup(f"""
  (define (make-work name)
    (idempotent
     (lambda ()
       (unless (file-exists? "{TEMPORARY_DIRECTORY}/killed")
         (unless {"#t" if IS_CONTROL else "#f"}
           (migrate! (if (eq? (current-node) 'c1) 'b1 'c1)))
         (call-with-output-file (format "{TEMPORARY_DIRECTORY}/~a" name)
           (lambda (port) (write (current-node) port)))
         (sleep 100))
       'finished)))""")
results = []
for name, start, finish in [
        ("task", "(define task (async (make-work 'task)))", "(await task 15)"),
        ("job", "(job-submit 'job (make-work 'job))", "(job-result 'job 15)")]:
    client.run_setup(start)
    path = TEMPORARY_DIRECTORY / name
    wait_until(lambda: path.exists() and path.read_text() != "", 10)
    marker = write_file("killed", "")
    cluster.kill_node(path.read_text())
    results.append(client.evaluate_source(f"(capture-error {finish})"))
    cluster.restart_node(path.read_text())
    marker.unlink()
check_equal("the results of the task and the job", ["finished"] * 2, results)

# Machine a has been started with an empty directory and no --join, so it has
# another cluster id than b. A client whose --connect lists both uses one cluster or fails, so it
# finds every job that it has submitted.
# case: severity=1
from harness import IS_CONTROL, Cluster, check_condition

cluster = Cluster("b", has_namespaces=True)
other_groups = {} if IS_CONTROL else {"b": cluster._groups.pop("b")}
cluster.start_machines("a")
cluster._groups.update(other_groups)

for index in range(10):
    result = cluster.run_command("eval", f"""
      (let ((names (map (lambda (number) (list {index} number)) (iota 10))))
        (sleep 0.3)
        (for-each (lambda (name) (job-submit name (lambda () 42))) names)
        (list (count (lambda (name) (member name (jobs))) names) 'listed-jobs (nodes)))""")
    check_condition(result.returncode == 1 or result.stdout.startswith("(10 "),
                    "an error, or 10 listed jobs after 10 submissions", result.stdout)

"""MIG7: a process that an ended job has left behind does not block the drain of the job's node.

The process uses no cell or port. It only inherits the binding of the job's closed log.
"""
# case: severity=3

from harness import IS_CONTROL, Cluster, check_condition

cluster = Cluster("abc")
client = cluster.connect_client()
spawn_form = "spawn-daemon" if IS_CONTROL else "spawn"
client.run_setup(f"""
  (job-submit 'report (lambda () ({spawn_form} (lambda () (recv))) (current-node)))
  (define job-node (job-result 'report))
  (job-drop! 'report)""")
node = client.evaluate_source("job-node")
result = cluster.run_command("drain", node, "--timeout=10")
check_condition(result.returncode == 0, f"{node} is drained", result.stdout)

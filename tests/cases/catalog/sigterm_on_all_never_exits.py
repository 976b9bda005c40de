# When every server gets SIGTERM, as for the backup of a whole cluster, the one that
# runs a job with an effect exits once the job has ended, and the job's result is stored.
# case: timeout=90 severity=1
import signal

from harness import IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_equal, send_signal, wait_until

cluster = Cluster("abc", has_namespaces=True)
effect_path = TEMPORARY_DIRECTORY / "effect"
client = cluster.connect_client()
client.run_setup(f"""
  (job-submit 'report (lambda () (call-with-output-file "{effect_path}" newline) (sleep 8) 42))""")
wait_until(effect_path.exists, 10)
job_node = client.evaluate_source("(cdr (assq 'node (job-status 'report)))")

nodes = [job_node] if IS_CONTROL else ["a0", "b0", "c0"]
send_signal([cluster.get_node_pid(node) for node in nodes], signal.SIGTERM)
has_exited = wait_until(lambda: job_node not in cluster._groups[job_node[0]].get_pids(), 40)
cluster.stop_machines("abc")
cluster.start_machines("abc")
result = cluster.connect_client().evaluate_source("(capture-error (job-result 'report 15))")
check_equal("(exit within 40 s, job-result)", (True, "42"), (has_exited, result))

# SIGTERM drains "for as long as a job that cannot be rerun needs the node", also if the
# job started its pinned task there before its first effect. The control has the effect first.
# case: severity=1
import signal

from harness import IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_equal, send_signal, wait_until

cluster = Cluster("a", node_count=3, has_namespaces=True)
client = cluster.connect_client()
report_path = TEMPORARY_DIRECTORY / "report"
cluster.drain_node("a2")  # The job starts on another node.
client.run_setup(f"""
(define (create-report) (close-port (open-output-file "{report_path}")))
(job-submit 'report
            (lambda ()
              (sleep 1)
              {"(create-report)" if IS_CONTROL else ""}
              (let ((task (async 'a2 (lambda () (sleep 26) 42))))
                (create-report)
                (await task))))""")
cluster.run_command("undrain", "a2")
check_equal("existence of the file", True, wait_until(report_path.exists, 10))
client.run_setup("(sleep 0.5)")
send_signal([cluster.get_node_pid("a2")], signal.SIGTERM)
check_equal("result of the job", "42",
            client.evaluate_source("(capture-error (job-result 'report))", 40))

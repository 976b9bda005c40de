# SIGTERM "drains for 20 s, and for as long as a job that cannot be rerun needs the
# node". A job that writes to a file that one of its tasks opened on that node ends with its result.
# case: severity=1
import signal

from harness import IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_equal, send_signal, wait_until

cluster = Cluster("a", node_count=3, has_namespaces=True)
client = cluster.connect_client()
report_path = TEMPORARY_DIRECTORY / "report"
cluster.drain_node("a2")  # The job starts on another node.
client.run_setup(f"""
(job-submit 'report
            (lambda ()
              (sleep 1)
              (let ((port (await (async 'a2 (lambda () (open-output-file "{report_path}"))))))
                (do ((row 0 (+ row 1))) ((= row 8))
                  (display row port)
                  (sleep 1))
                (close-port port)
                42)))""")
cluster.run_command("undrain", "a2")
check_equal("existence of the file", True, wait_until(report_path.exists, 10))
if not IS_CONTROL:
    send_signal([cluster.get_node_pid("a2")], signal.SIGTERM)
check_equal("result of the job", "42",
            client.evaluate_source("(capture-error (job-result 'report))"))

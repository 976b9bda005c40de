# OPS4, JOB5: `cluster start` has three nodes, whose --load programs raise after 2 s. All three
# drain, so no job fails. In the control the programs do not raise, and the nodes get SIGTERM.
# case: severity=2 timeout=90
import contextlib
import signal
import subprocess

from harness import IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_equal, send_signal, write_file

program_path = write_file(
    "pricer.scm", "(sleep 2)" if IS_CONTROL else '(sleep 2) (error "the feed does not answer")')
cluster = Cluster("abc", node_count=3)
client = cluster.connect_client()
client.run_setup(f"""
  (define (write-report)
    (call-with-output-file "{TEMPORARY_DIRECTORY}/report" (lambda (port) (sleep 3))))
  (define submitter
    (spawn (lambda ()
      (do ((index 0 (+ index 1))) (#f)
        (capture-error (job-submit (list 'report index) write-report))
        (sleep 0.05)))))""")
with contextlib.suppress(subprocess.CalledProcessError):
    cluster.start_machines("d", options=["--load", str(program_path)])
if IS_CONTROL:
    send_signal([cluster.get_node_pid(f"d{index}") for index in range(3)], signal.SIGTERM)
check_equal("the errors of the jobs", "()", client.evaluate_source("""
  (begin
    (kill submitter)
    (filter captured-error? (map (lambda (name) (capture-error (job-result name))) (jobs))))"""))

# OPS4, JOB5: a node whose --load program raises after 2 s has meanwhile taken other users' jobs. It
# drains before it exits, so none fails. In the control the program does not raise, and the node
# gets SIGTERM.
# case: severity=2 timeout=60
import contextlib
import signal
import subprocess

from harness import IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_equal, send_signal, write_file

program_path = write_file(
    "pricer.scm", "(sleep 2)" if IS_CONTROL else '(sleep 2) (error "the feed does not answer")')
cluster = Cluster("abc")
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
    send_signal([cluster.get_node_pid("d0")], signal.SIGTERM)
check_equal("the errors of the jobs", "()", client.evaluate_source("""
  (begin
    (kill submitter)
    (filter captured-error? (map (lambda (name) (capture-error (job-result name))) (jobs))))"""))

# The catalog works without any one of three machines, so `job-drop!` and `dataset-drop!` succeed
# also if the client's catalog host fails while it has their commits.
# case: severity=3
import signal
import time

from harness import IS_CONTROL, Cluster, check_equal, send_signal

cluster = Cluster("abc", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (for-each (lambda (index)
              (dataset-put! index index)
              (job-submit index (lambda () index))
              (job-result index))
            (iota 400))
  (define parent (self))
  (define (start-drops drop! first-index)
    (spawn (lambda ()
             (send parent (capture-error (for-each drop! (iota 25 first-index)) 'dropped)))))""")
# A client leaves a draining host, so a0 becomes its catalog host.
cluster.run_command("drain", "b0", "c0", "--timeout", 1)
check_equal("exit status of undrain", 0, cluster.run_command("undrain", "b0", "c0").returncode)
client.run_setup("""
  (for-each (lambda (index) (start-drops job-drop! index) (start-drops dataset-drop! index))
            (iota 16 0 25))""")
time.sleep(0.01)
send_signal([] if IS_CONTROL else cluster.get_pids("a"), signal.SIGKILL)
check_equal("errors, jobs and datasets", "(() () ())", client.evaluate_source("""
  (let ((errors (filter captured-error? (map (lambda (index) (recv)) (iota 32)))))
    (list errors (jobs) (datasets)))"""))

# case: timeout=100 severity=1
# The log of a job that is done has all that its child process wrote before the job ended, or
# a notice of dropped output, also if the child could not reach the job's node for 5 s.
import time

from harness import IS_CONTROL, Cluster, check_condition

cluster = Cluster(has_namespaces=True)
client = cluster.connect_client()
client.run_setup(r"""
  (define (write-report)
    (do ((row 0 (+ row 1))) ((= row 100000))
      (display "row\n")
      (when (zero? (modulo row 100)) (sleep 0.007))))
  (job-submit 'eod (lambda ()
                     (let ((parent (self)))
                       (spawn (if (eq? (current-node) 'b0) 'c0 'b0)
                              (lambda () (write-report) (send parent 'written)))
                       (recv))))
  (sleep 0.5)""")
job_machine = client.evaluate_source("(cdr (assq 'node (job-status 'eod)))")[0]
child_machine = "c" if job_machine == "b" else "b"
with cluster.partition_hosts(job_machine, "" if IS_CONTROL else child_machine):
    time.sleep(5)
output = client.evaluate_source("""
  (let* ((result (job-result 'eod 80)) (log (job-log 'eod)))
    (if (string-contains log "dropped") 'notice (/ (string-length log) 4)))""", 85)
check_condition(output in ("100000", "notice"), "100000 lines, or a notice", output)

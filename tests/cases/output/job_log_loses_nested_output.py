# The log of a job that is done has the output of all of its tasks, also if a nested
# task could not reach the job's node for 8 s. The job may instead fail or start again.
# case: severity=1
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster(has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (define (price-book desk book) (sleep 3) (display (format "~a ~a~%" desk book)) 1)
  (job-submit 'eod (lambda ()
                     (parallel-sum (lambda (desk)
                                     (parallel-sum (lambda (book) (price-book desk book)) (iota 6)))
                                   (iota 6))))
  (sleep 0.5)""")
job_machine = client.evaluate_source("(cdr (assq 'node (job-status 'eod)))")[0]
other_machine = "c" if job_machine == "b" else "b"
with cluster.partition_hosts(job_machine, "" if IS_CONTROL else other_machine):
    time.sleep(14)
if client.evaluate_source("(capture-error (job-result 'eod 25))") == "36":
    time.sleep(2)
    check_equal("the line count of the log", "36", client.evaluate_source(
        r"(count (lambda (char) (char=? char #\newline)) (string->list (job-log 'eod)))"))

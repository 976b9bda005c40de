# JOB5, P5: in a rerun after a restart, the large parts of datasets that a job captures are still
# the datasets' own objects. A captured dataset that has been dropped stays readable.
# case: severity=1
from harness import Cluster, check_equal

cluster = Cluster("a")
client = cluster.connect_client()
client.run_setup("""
  (dataset-put! 'lists (list (map list (iota 5000)) (map list (iota 5000))))
  (dataset-put! 'table (alist->hash-table (map list (iota 5000) (iota 5000))))
  (dataset-put! 'dropped (iota 5000))
  (define rows (cadr (dataset-ref 'lists)))
  (define table (dataset-ref 'table))
  (define dropped (dataset-ref 'dropped))
  (job-submit 'compare
              (idempotent
               (lambda ()
                 (do () ((member 'restarted (datasets))) (sleep 0.1))
                 (list (eq? rows (cadr (dataset-ref 'lists)))
                       (eq? (hash-table-ref table 7) (hash-table-ref (dataset-ref 'table) 7))
                       (length dropped)))))
  (dataset-drop! 'dropped)""")
cluster.stop_machines("a")
cluster.start_machines("a")
client = cluster.connect_client()
client.run_setup("(dataset-put! 'restarted #t)")
check_equal("the job's result", "(#t #t 5000)", client.evaluate_source("(job-result 'compare)"))

# A put or a job outcome that the recovered cluster has confirmed keeps
# its value when a machine of the old cluster returns later with `cluster recover --follow`.
# case: timeout=90 severity=1
from harness import IS_CONTROL, Cluster, check_equal, run_alate

cluster = Cluster("abc", has_namespaces=True)


def recover_machine(machine, *options):
    result = run_alate("cluster", "recover", "--dir", cluster._directories[machine], *options)
    check_equal(f"exit status of cluster recover ({result.stdout})", 0, result.returncode)


cluster.stop_machines("a")
cluster.connect_client().run_setup("""
  (for-each (lambda (index) (dataset-put! index index)) (iota 200))
  (dataset-put! 'prices (make-vector 10000 'old))
  (job-result (job-submit 'report (lambda () 'old)))
  (sleep 2)""")
cluster.kill_machines("bc")

recover_machine("a")
cluster.start_machines("ade")
client = cluster.connect_client()
client.run_setup("""
  (dataset-put! 'prices (make-vector 10000 'new))
  (job-result (job-submit 'report (lambda () 'new)))""")

if not IS_CONTROL:
    recover_machine("b", "--follow")
cluster.start_machines("b", is_empty=IS_CONTROL)
client.run_setup("(sleep 5)")
cluster.stop_machines("abde")
cluster.start_machines("abde")
check_equal("(dataset job-result)", "(new new)", cluster.connect_client().evaluate_source("""
  (list (capture-error (with-dataset 'prices (lambda (prices) (vector-ref prices 0))))
        (capture-error (job-result 'report 5)))"""))

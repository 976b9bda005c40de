# SVC1, OPS7 (docs/operations.md#recovery): machine a stops, a service is started, b stops, and the
# service is dropped, started again and called. After a recovery on a, the later start prevails,
# also if b follows first. The control starts b last.
# case: severity=1 timeout=90
import time

from harness import IS_CONTROL, Cluster, check_condition, check_equal, run_alate

cluster = Cluster("abcde")
client = cluster.connect_client()
cluster.stop_machines("a")
client.run_setup("""
  (define (add-amount key total amount) (values #t (+ total amount)))
  (service-start! 'counter 0 add-amount)
  (for-each (lambda (_) (service-call 'counter 'calls 1)) (iota 300))
  (service-start! 'ledger 0 add-amount)
  (service-call 'ledger 'dropped 1)
  (sleep 2)""")
cluster.stop_machines("b")
client.run_setup("""
  (service-drop! 'ledger)
  (service-start! 'ledger 1000 add-amount)
  (service-call 'ledger 'acme 1)
  (sleep 2)""")
cluster.stop_machines("cde")
for machine in "acdeb" if IS_CONTROL else "abcde":
    options = [] if machine == "a" else ["--follow"]
    result = run_alate("cluster", "recover", "--dir", cluster._directories[machine], *options)
    check_condition(result.returncode == 0, "a recovery", result.stdout)
    cluster.start_machines(machine)
    time.sleep(1)
check_equal("the states", "((acme . 1001))",
            cluster.connect_client().evaluate_source("(service->alist 'ledger)", 45))

# TASK9, SVC4 (docs/services.md, docs/tasks.md): `service-sum` "adds the results as `parallel-sum`
# does", whose result, with the order of a hash table's keys, does not depend on placement. A report
# sums unchanged positions by desk. After a drain of one server its rows come in another order, so
# a fold over them, or a dataset that stores them as a list, differs. The control omits the drain.
# Cause (read in the code): list_shard_parts (src/builtins/services/reads.cpp) groups the shards by
# owner, in the order of the random node ids, and lib/services.scm adds the terms in that order.
# case: severity=3
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc")
client = cluster.connect_client()
client.run_setup("""
  (service-start! 'positions 0 (lambda (key position size) (values size size)))
  (for-each (lambda (key) (service-call 'positions key key)) (iota 200))
  (define (list-desks)
    (hash-table-keys
     (service-sum 'positions (lambda (key position)
                               (alist->hash-table (list (cons (modulo key 50) position)))))))""")
expected_desks = client.evaluate_source("(list-desks)")
if not IS_CONTROL:
    cluster.drain_node("b0")
check_equal("the order of the desks", expected_desks, client.evaluate_source("(list-desks)"))

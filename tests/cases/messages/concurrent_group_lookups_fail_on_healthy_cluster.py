# A map in which each task looks up another group succeeds on a cluster without a fault.
# The control looks up one group as many times.
# case: timeout=120 severity=2
from harness import IS_CONTROL, Cluster, check_equal

TASK_COUNT = 100000
GROUP_NAME = "'pricers" if IS_CONTROL else "(list 'ticker index)"
client = Cluster("abc", max_memory="4G").connect_client()
check_equal("the number of members", "0", client.evaluate_source(f"""
  (capture-error
    (parallel-sum (lambda (index) (length (group-members {GROUP_NAME}))) (iota {TASK_COUNT})))""",
                                                                 timeout=90))

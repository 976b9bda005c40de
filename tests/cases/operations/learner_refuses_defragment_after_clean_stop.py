# CAT7 (docs/operations.md#a-full-catalog): "On each voter and learner in turn, stop the machine,
# run `alate cluster defragment`". Both of two machines have once crashed, and have run since.
# After `cluster stop` the learner's defragment says "is not as a clean stop left it; start this
# machine, and stop it". Restarts of both machines never change that. The control omits the crash.
# Cause (read in the code): LocalMember::handle_etcd_health (cluster/catalog/local_member.cpp) sets
# is_trusted_ only for a serving member, which a learner is not. Supervisor::record_clean_stop
# seals only a trusted member.
# case: severity=3 timeout=60
from harness import IS_CONTROL, Cluster, check_condition, run_alate

cluster = Cluster("ab")
if not IS_CONTROL:
    cluster.kill_machines("ab")
    cluster.start_machines("ab")
cluster.connect_client().run_setup("(dataset-put! 'prices (iota 3000)) (sleep 3)")
cluster.stop_machines("b")
result = run_alate("cluster", "defragment", "--dir", cluster._directories["b"])
check_condition(result.returncode == 0, "a defragmented catalog", result.stdout)

# `alate kill --job NAME`, with NAME "as `alate top --by job` shows it", kills only
# that job. The job eod (a symbol, as from `run --detach`) is not another user's "eod" (a string).
# case: severity=1
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("a", has_namespaces=True)
alice, bob = cluster.connect_client("alice"), cluster.connect_client("bob")
name = '"other"' if IS_CONTROL else '"eod"'
alice.run_setup(f"(job-submit {name} (lambda () (sleep 3) 42))")
bob.run_setup("(job-submit 'eod (lambda () (sleep 600)))")
time.sleep(0.5)
print(cluster.run_command("kill", "--job", "eod").stdout.strip())
check_equal("result of alice's job", "42",
            alice.evaluate_source(f"(capture-error (job-result {name}))"))

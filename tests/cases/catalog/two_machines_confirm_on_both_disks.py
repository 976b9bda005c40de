# With two machines, every put, drop, submission and job result that returns survives the loss of
# the voter's disk, also if the learner has crashed or a firewall rejects its connections. The
# operations may raise node-down instead. The control has no fault.
# case: timeout=150 severity=1
import contextlib
import time

from harness import IS_CONTROL, Cluster, check_condition, check_equal, run_alate, wait_until

# Each operation, and what holds once it has returned.
OPERATIONS = {
    "(dataset-put! 'small 1)": "(= (dataset-ref 'small) 1)",
    "(dataset-put! 'large (iota 3000))": "(= (length (dataset-ref 'large)) 3000)",
    "(dataset-drop! 'dropped)": "(not (memq 'dropped (datasets)))",
    "(job-submit 'submitted (lambda () (sleep 1000)))": "(pair? (memq 'submitted (jobs)))",
    "(job-cancel! 'cancelled)": "(eq? (cdr (assq 'state (job-status 'cancelled))) 'cancelled)",
    "(job-drop! 'ended)": "(not (memq 'ended (jobs)))",
    "(begin (send (whereis 'gate 'a0) 'open) (job-result 'gated))":
        "(eq? (cdr (assq 'state (job-status 'gated))) 'done)",
}


def check_fault(is_firewall: bool) -> None:
    cluster = Cluster("a", has_namespaces=True)
    client = cluster.connect_client()
    client.run_setup("(job-submit 'gated (lambda () (register! 'gate (self)) (recv ('open 1))))")
    cluster.start_machines("b")
    client.run_setup("""
      (dataset-put! 'dropped 1)
      (job-submit 'cancelled (lambda () (sleep 1000)))
      (job-result (job-submit 'ended list))""")
    with contextlib.ExitStack() as stack:
        if not IS_CONTROL and is_firewall:
            stack.enter_context(cluster.partition_hosts("b", "axy", rejects_packets=True))
        elif not IS_CONTROL:
            cluster.kill_machines("b")
        time.sleep(5)
        conditions = []
        for source, condition in OPERATIONS.items():
            output = client.evaluate_source(
                f"(guard (raised ((node-down-error? raised) 'node-down)) {source} 'ok)", 15)
            check_condition(output in ("ok", "node-down"), f"{source} returns or raises", output)
            conditions += [condition] if output == "ok" else []
        cluster.kill_machines("".join(cluster._groups))
    if IS_CONTROL:
        check_equal("the number of operations that returned", len(OPERATIONS), len(conditions))

    cluster.wait_for_exit("b")
    check_equal("exit status of cluster recover", 0,
                run_alate("cluster", "recover", "--dir", cluster._directories["b"]).returncode)
    cluster.start_machines("b")
    client = cluster.connect_client()

    def list_violations() -> list[str]:
        return [condition for condition in conditions
                if client.evaluate_source(f"(capture-error {condition})") != "#t"]

    wait_until(lambda: not list_violations(), 10)
    check_equal("the confirmed operations that are lost", [], list_violations())
    cluster.stop_machines("b")


check_fault(is_firewall=False)
check_fault(is_firewall=True)

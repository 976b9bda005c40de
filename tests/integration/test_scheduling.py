"""CPU is shared by user, and a machine with many nodes has few executors."""

import os

from harness import wait_until


def test_a_user_gains_no_cpu_by_submitting_more_jobs(alate):
    server = alate.start_node("server", thread_count=1)
    # Each job counts its steps, so the ratio does not depend on the speed of the machine.
    definitions = """
        (define parent (self))
        (define (count-steps)
          (send parent (self))
          (recv)
          (let loop ((step-count 0))
            (fold + 0 (iota 1000))
            (recv (('call from _) (reply from step-count)) (after 0 #f))
            (loop (+ step-count 1))))
        (define (start-jobs names)
          (let ((pids (map (lambda (name) (job-submit name count-steps) (recv)) names)))
            (for-each (lambda (pid) (send pid 'start)) pids)
            pids))
        (define (sum-steps pids) (fold + 0 (map (lambda (pid) (call pid 'count)) pids)))"""
    many = server.start_repl("--user", "many")
    single = server.start_repl("--user", "single")
    many.evaluate(f"{definitions} (define pids (start-jobs (iota 30)))")
    single.evaluate(f"{definitions} (define pids (start-jobs '(single)))")
    initial_counts = [int(repl.evaluate("(sum-steps pids)")) for repl in (many, single)]
    single_count = int(single.evaluate("(sleep 2) (sum-steps pids)")) - initial_counts[1]
    many_count = int(many.evaluate("(sum-steps pids)")) - initial_counts[0]
    assert single_count > many_count / 6


def test_an_executor_holds_datasets_and_runs_jobs_until_it_fails(alate):
    cluster = alate.start_cluster(1, machine_count=0)
    cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cpus)[:2])
    try:
        cluster.add_machine(9)
    finally:
        os.sched_setaffinity(0, cpus)
    assert cluster.evaluate("""
        (define (holds-on-executor? name)
          (dataset-put! name (iota 1000))
          (memq 'n0 (dataset-nodes name)))
        (list (count holds-on-executor? (iota 10))
              (delete-duplicates (map (lambda (name) (job-result (job-submit name current-node)))
                                      (iota 10)))
              (await (async 'n5 current-node)))""") == "(10 (n0) n5)"
    cluster.kill_node("n0")
    cluster.client_options = ["--connect", cluster.get_nodes()["n1"]["address"]]
    wait_until(lambda: cluster.evaluate("(length (nodes))") == "8")
    assert cluster.evaluate("(apply + (dataset-map length (iota 10)))") == "10000"

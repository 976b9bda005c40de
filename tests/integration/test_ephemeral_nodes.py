"""Machines that join with --ephemeral and vanish. The simulator tests the protocols."""

import signal

import pytest

from harness import wait_until
from testbed import send_signal

# A task computes until the gate exists, unless it is on the pool. It returns (index . node).
# It also ends after 12 s: a map without an exit for 20 s starts every task, so none can be stolen.
DEFINITIONS = """
    (define (is-on-pool) (char=? #\\e (string-ref (symbol->string (current-node)) 0)))
    (define (run-task index)
      (define end-time (+ (current-second) 12))
      (if (is-on-pool)
          (sleep 0.05)
          (do () ((or (file-exists? gate-path) (> (current-second) end-time))) (iota 10000)))
      (cons index (current-node)))
    (define (count-pool-results results)
      (length (filter (lambda (result) (not (memq (cdr result) '(a0 b0 c0)))) results)))
    (define (have-counts field minimum)
      (every (lambda (name) (>= (cdr (assq field (job-status name))) minimum)) '(plain data)))
    (define (describe-error thunk) (guard (error (#t (error-object-message error))) (thunk) #f))
"""


def add_pool(cluster, node_count):
    """The clients keep the addresses of the permanent machines."""
    address, client_options = cluster.address, cluster.client_options
    cluster.add_machine(node_count, "--ephemeral", "--threads=1", "--name-prefix=e", "--machine=e")
    cluster.address, cluster.client_options = address, client_options
    return cluster.machines[-1]


def test_a_pool_takes_over_a_running_batch_and_vanishes(alate, tmp_path):
    cluster = alate.start_cluster(1, machine_count=3, thread_count=1)
    repl = cluster.start_repl()
    repl.evaluate(f"""(define gate-path "{tmp_path}/gate") {DEFINITIONS}
        (dataset-put! 'prices (make-f64vector 100000 1.5))
        (job-submit 'plain (lambda () (parallel-map run-task (iota 300))))
        (job-submit 'data (lambda () (dataset-map (lambda (prices index) (run-task index))
                                                  (make-list 300 'prices) (iota 300))))""")
    wait_until(lambda: repl.evaluate("(have-counts 'tasks-total 300)") == "#t")
    pool = add_pool(cluster, 4)
    assert pool.get_status()["ephemeral"]
    assert not list(pool.directory.glob("data/*"))
    wait_until(lambda: repl.evaluate("(have-counts 'tasks-completed 20)") == "#t", timeout=60)
    send_signal(pool.get_pids().values(), signal.SIGKILL)
    repl.evaluate("(dataset-put! 'later (make-f64vector 100000 2.5))")
    (tmp_path / "gate").touch()

    for name in ("plain", "data"):
        assert repl.evaluate(f"""
            (let ((results (job-result '{name})))
              (list (equal? (map car results) (iota 300)) (> (count-pool-results results) 0)
                    (cdr (assq 'run-count (job-status '{name})))))""") == "(#t #t 1)", name
    send_signal(cluster.machines[2].get_pids().values(), signal.SIGKILL)
    wait_until(lambda: repl.evaluate(
        "(describe-error (lambda () (dataset-put! 'last (make-f64vector 100000 1.0))))") == "#f")
    assert repl.evaluate("(map (lambda (name) (mean (dataset-ref name))) '(prices later))") == (
        "(1.5 2.5)")


def test_a_pool_hosts_no_state(alate):
    cluster = alate.start_cluster(1, machine_count=2)
    add_pool(cluster, 2)
    repl = cluster.start_repl()
    repl.evaluate(f"""(define gate-path "") {DEFINITIONS}
        (define (run-on-pool thunk)
          (let ((caller (self)))
            (spawn 'e0 (lambda () (send caller (thunk))))
            (recv (result result))))
        (define daemon (spawn-daemon 'a0 (lambda () (recv))))
        (define group-member
          (spawn 'a0 (lambda ()
                       (group-join! 'readers)
                       (recv (('call from _) (reply from #t)))
                       (recv))))
        (call group-member 'join)""")
    for source in ("(spawn-daemon 'e0 list)", "(dataset-put! 'pinned 1 '(e0))",
                   "(migrate! daemon 'e0)", "(migrate! group-member 'e0)"):
        assert "ephemeral" in repl.evaluate(f"(describe-error (lambda () {source}))"), source
    assert "ephemeral" in repl.evaluate(
        "(run-on-pool (lambda () (describe-error (lambda () (group-join! 'workers)))))")
    assert repl.evaluate("""
        (run-on-pool (lambda ()
                       (dataset-put! 'prices (make-f64vector 100000 1.5))
                       (list (sort (map symbol->string (dataset-nodes 'prices)) string<?)
                             (mean (dataset-ref 'prices))
                             (job-result (job-submit 'job is-on-pool)))))""") == (
        '(("a0" "b0") 1.5 #f)')
    cluster.run_client("drain", "a0")
    assert repl.evaluate("(node-of daemon)") == "b0"
    cluster.run_client("drain", "e0")
    assert "needs no decommission" in cluster.run_client("decommission", "e", check=False).stderr


def test_one_ephemeral_node_joins_and_stops(alate):
    server = alate.start_node("permanent")
    node = alate.start_node("temporary", "--ephemeral", "--join", server.address)
    assert node.evaluate("(dataset-put! 'price 1) (dataset-nodes 'price)") == "(permanent)"
    node.process.terminate()
    assert node.process.wait(timeout=30) == 0
    wait_until(lambda: server.evaluate("(nodes)") == "(permanent)")
    assert server.evaluate("(dataset-ref 'price)") == "1"


@pytest.mark.parametrize("command", ["cluster start --nodes=1 --base-port={}",
                                     "node --name=n0 --listen=127.0.0.1:{}"])
def test_an_ephemeral_machine_cannot_found_a_cluster(alate, tmp_path, command):
    result = alate.run_command(*command.format(alate.allocate_ports()).split(), "--ephemeral",
                               f"--dir={tmp_path}/pool", check=False)
    assert result.returncode != 0
    assert "--ephemeral requires --join" in result.stderr

"""CPU is shared by user, and a machine with many nodes has few executors."""

import ctypes
import os
import re
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness import wait_until

CAP_SYS_PTRACE, CAP_SYS_NICE = 19, 23
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207


def has_capability(capability):
    mask = re.search(r"CapEff:\s+(\w+)", Path("/proc/self/status").read_text())[1]
    return int(mask, 16) >> capability & 1 == 1


def start_pinned_cluster(alate, cpu_count, node_count, *options):
    cluster = alate.start_cluster(1, machine_count=0)
    cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cpus)[:cpu_count])
    try:
        cluster.add_machine(node_count, *options)
    finally:
        os.sched_setaffinity(0, cpus)
    return cluster


@contextmanager
def suspend_thread(thread_id):
    ptrace = ctypes.CDLL(None).ptrace
    assert ptrace(PTRACE_SEIZE, thread_id, None, None) == 0
    try:
        assert ptrace(PTRACE_INTERRUPT, thread_id, None, None) == 0
        os.waitpid(thread_id, 0)
        yield
    finally:
        ptrace(PTRACE_DETACH, thread_id, None, None)


def test_a_user_gains_no_cpu_by_submitting_more_jobs(alate):
    server = alate.start_node("server", thread_count=1)
    # The steps of all jobs are counted in one interval, so no speed or delay affects the ratio.
    definitions = """
        (define parent (self))
        (define (record-steps)
          (send parent (self))
          (recv)
          (let loop ((times '()))
            (fold + 0 (iota 1000))
            (recv (('call from (start end))
                   (reply from (count (lambda (time) (<= start time end)) times)))
                  (after 0 #f))
            (loop (cons (current-second) times))))
        (define (start-jobs names)
          (let ((pids (map (lambda (name) (job-submit name record-steps) (recv)) names)))
            (for-each (lambda (pid) (send pid 'start)) pids)
            pids))
        (define (sum-steps interval) (fold + 0 (map (lambda (pid) (call pid interval)) pids)))"""
    many = server.start_repl("--user", "many")
    single = server.start_repl("--user", "single")
    many.evaluate(f"{definitions} (define pids (start-jobs (iota 30))) (sum-steps '(0 0))")
    single.evaluate(f"{definitions} (define pids (start-jobs '(single))) (sum-steps '(0 0))")
    interval = single.evaluate(
        "(let ((start (current-second))) (sleep 2) (list start (current-second)))")
    many_count, single_count = (int(repl.evaluate(f"(sum-steps '{interval})"))
                                for repl in (many, single))
    assert single_count > many_count / 6


def test_an_executor_holds_datasets_and_runs_jobs_until_it_fails(alate):
    cluster = start_pinned_cluster(alate, cpu_count=2, node_count=9)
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


@pytest.mark.skipif(not (has_capability(CAP_SYS_NICE) and has_capability(CAP_SYS_PTRACE)),
                    reason="needs CAP_SYS_NICE and CAP_SYS_PTRACE")
def test_a_starved_worker_leaves_the_idle_class_although_it_holds_the_node_lock(alate):
    cluster = start_pinned_cluster(alate, 1, 1, "--threads", 1)
    threads = Path(f"/proc/{cluster.get_nodes()['n0']['os_pid']}/task")
    worker_id = next(int(path.name) for path in threads.iterdir()
                     if (path / "comm").read_text() == "alate-worker\n")
    # (nodes) takes the node lock, so many of the suspensions begin while the worker holds it.
    cluster.start_repl().evaluate("(spawn 'n0 (lambda () (let loop () (nodes) (loop))))")
    for _ in range(20):
        wait_until(lambda: os.sched_getscheduler(worker_id) == os.SCHED_IDLE, interval=0.002)
        with suspend_thread(worker_id):
            wait_until(lambda: os.sched_getscheduler(worker_id) == os.SCHED_OTHER)

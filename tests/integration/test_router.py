"""The machine's router process: its connections, its replacement, and relayed traffic."""

import fcntl
import json
import os
import re
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

from harness import is_process_running, wait_until

TCP_ESTABLISHED, TCP_LISTEN = "01", "0A"

# Every pair of nodes, the client included, exchanges numbered messages with 50 in flight. The
# links turn a wrong number or a node-down report into an error at the REPL.
START_STREAMS = """
(define (echo sender) (send sender (recv)) (echo sender))
(define (run-stream node)
  (let* ((sender (self)) (peer (spawn-link node (lambda () (echo sender)))))
    (for-each (lambda (number) (send peer number)) (iota 50))
    (let loop ((expected 0))
      (recv (('call from _) (reply from expected) (loop expected))
            (number (unless (eqv? number expected) (error "wrong number" number expected))
                    (when (zero? (modulo number 50)) (sleep 0.002))
                    (send peer (+ number 50))
                    (loop (+ expected 1)))))))
(trap-exits! #t)
(define streams
  (append-map (lambda (source)
                (map (lambda (node) (spawn-link source (lambda () (run-stream node)))) (nodes)))
              (cons (current-node) (nodes))))
(define (await-progress stream)
  (let ((target (+ (call stream 'count) 200)))
    (let loop () (when (< (call stream 'count) target) (sleep 0.005) (loop)))))
(define (check-streams) (for-each await-progress streams) (recv (any any) (after 0 'ok)))"""


def list_tcp_sockets(pid, state=TCP_ESTABLISHED):
    """Returns the inodes of the TCP sockets in `state` that process `pid` holds."""
    names = {path.resolve().name for path in Path(f"/proc/{pid}/fd").iterdir()}
    rows = [line.split() for line in Path(f"/proc/{pid}/net/tcp").read_text().splitlines()[1:]]
    return {int(row[9]) for row in rows if row[3] == state and f"socket:[{row[9]}]" in names}


def count_tcp_connections(pid):
    return len(list_tcp_sockets(pid))


def list_catalog_sockets(pid):
    """Returns the inodes in the supervisor's epoll set: that of the router has TCP listeners."""
    listeners = list_tcp_sockets(pid, TCP_LISTEN)
    sockets = set()
    for path in Path(f"/proc/{pid}/fdinfo").iterdir():
        with suppress(FileNotFoundError):
            inodes = {int(text, 16) for text in re.findall(r"tfd:.* ino:(\w+)", path.read_text())}
            if not inodes & listeners:
                sockets |= inodes
    return sockets


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "pause"])
def test_router_fault_loses_nothing_and_fires_no_link(alate, signal_number):
    cluster = alate.start_cluster(2, machine_count=2)
    repl = cluster.start_repl()
    repl.evaluate(START_STREAMS)
    for machine_index in (0, 1, 0):
        assert repl.evaluate("(check-streams)") == "ok", repl.get_errors()
        router_pid = cluster.get_router_pid(machine_index)
        os.kill(router_pid, signal_number)
        wait_until(lambda: not is_process_running(router_pid))
    assert repl.evaluate("(sleep 5) (check-streams)") == "ok", repl.get_errors()


def test_unix_sockets_can_replace_the_rings(alate):
    repl = alate.start_cluster(2, "--router-sockets", machine_count=2).start_repl()
    repl.evaluate(START_STREAMS)
    assert repl.evaluate("(check-streams)") == "ok", repl.get_errors()


def test_connections_are_per_machine(alate):
    cluster = alate.start_cluster(8, machine_count=2, thread_count=1)
    repl = cluster.start_repl()
    repl.evaluate(START_STREAMS)
    assert repl.evaluate("(check-streams)") == "ok", repl.get_errors()
    assert all(count_tcp_connections(node["os_pid"]) == 0 for node in cluster.get_nodes().values())
    wait_until(lambda: count_tcp_connections(repl.process.pid) == 2)
    # One per lane to the other machine, and one to the client.
    pid = cluster.get_router_pid()
    wait_until(lambda: len(list_tcp_sockets(pid) - list_catalog_sockets(pid)) == 3)
    # The catalog has two links, and a tunnel for each connection in etcd's pools.
    assert 2 <= len(list_tcp_sockets(pid) & list_catalog_sockets(pid)) <= 29


def test_clients_reach_each_other_by_relay(cluster):
    receiver = cluster.start_repl()
    receiver.evaluate("""
      (define (publish pid) (recv (('call from _) (reply from pid))) (publish pid))
      (let ((client (self)))
        (call (spawn 'n0 (lambda () (register! 'directory (self)) (publish client))) 'get))""")
    receiver.send_input("(recv (('call from number) (reply from (* 2 number))))")
    assert cluster.evaluate("(call (call (whereis 'directory 'n0) 'get) 21)") == "42"


def test_tick_load_benchmark(alate):
    cluster = alate.start_cluster(2, machine_count=2)
    result = cluster.run_client("run", "bench/network/tick_load.scm", "--", 400, 2000, 1)
    assert json.loads(result.stdout)["messages_per_second"] == pytest.approx(2000, rel=0.02)


def test_flooded_and_paused_node_stalls_no_neighbor(cluster):
    repl = cluster.start_repl()
    repl.evaluate("(define target (spawn 'n2 (lambda () (sleep 600)))) (send/ack target 0)")
    cluster.pause_node("n2")
    assert repl.evaluate("""
      (define (send-forever) (try-send target (make-bytevector 9000)) (send-forever))
      (define sender (spawn 'n0 send-forever))
      (await (async 'n0 (lambda ()
        (count (lambda (index) (= index (await (async 'n1 (lambda () index))))) (iota 200)))))
      """) == "200", repl.get_errors()


def test_node_without_traffic_replaces_a_paused_router(alate):
    cluster = alate.start_cluster(1)
    router_pid = cluster.get_router_pid()
    os.kill(router_pid, signal.SIGSTOP)
    wait_until(lambda: not is_process_running(router_pid))
    assert cluster.evaluate("(nodes)") == "(n0)"


def test_restarted_node_waits_for_a_router_that_is_not_listening(alate):
    cluster = alate.start_cluster(1)
    directory, router_pid = cluster.directories[0], cluster.get_router_pid()
    cluster.kill_node("n0")
    wait_until(lambda: not is_process_running(router_pid))
    # While this lock is held, the launcher assumes that another process provides the router.
    with open(directory / "router-start.lock", "w") as lock:
        fcntl.lockf(lock, fcntl.LOCK_EX)
        restart = alate.start_process("cluster", "restart", f"--dir={directory}", "n0")
        with pytest.raises(subprocess.TimeoutExpired):
            restart.wait(timeout=2)
    assert restart.wait(timeout=60) == 0
    assert cluster.evaluate("(nodes)") == "(n0)"

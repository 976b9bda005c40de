"""The exit status of a client whose last signals or files are on a node that has failed."""

import os
import signal
import time

import pytest

from harness import is_process_running, wait_until


def wait_until_down(repl, node):
    wait_until(lambda: repl.evaluate(f"(memq '{node} (nodes))") == "#f")


@pytest.mark.parametrize("spawn, expected_status", [("spawn", 0), ("spawn-daemon", 1)])
def test_undelivered_kill_is_reported_if_its_target_outlives_the_client(
        cluster, spawn, expected_status):
    repl = cluster.start_repl()
    repl.evaluate(f"(define target ({spawn} 'n1 (lambda () (recv)))) (node-of target)")
    cluster.pause_node("n1")
    wait_until_down(repl, "n1")
    repl.evaluate("(kill target)")
    assert repl.close() == expected_status, repl.get_errors()
    if expected_status != 0:
        repl.wait_for_error("a kill from")


@pytest.mark.parametrize("signal_number", [signal.SIGCONT, signal.SIGKILL])
def test_kill_is_not_reported_once_its_target_has_ended(cluster, signal_number):
    repl = cluster.start_repl()
    repl.evaluate("""
        (define target (spawn-daemon 'n1 (lambda () (recv))))
        (node-of target)
        (define (is-alive?)
          (guard (raised ((no-process-error? raised) #f) ((node-down-error? raised) #t))
            (process-info target)
            #t))""")
    node_pid = cluster.get_nodes()["n1"]["os_pid"]
    cluster.pause_node("n1")
    wait_until_down(repl, "n1")
    repl.evaluate("(kill target)")
    os.kill(node_pid, signal_number)
    if signal_number == signal.SIGCONT:
        wait_until(lambda: repl.evaluate("(is-alive?)") == "#f")
    else:
        wait_until(lambda: not is_process_running(node_pid))
        cluster.restart_node("n1")
        wait_until(lambda: repl.evaluate("(pair? (memq 'n1 (nodes)))") == "#t")
    assert repl.close() == 0, repl.get_errors()


def test_reply_to_a_client_that_has_exited_is_not_reported(cluster):
    service = cluster.start_repl()
    service.evaluate("(group-join! 'service)")
    cluster.evaluate("""
        (define service (car (group-members 'service)))
        (send/ack service 'connected)
        (guard (raised (#t #f)) (call service 'price 0.5))""")
    service.evaluate("(recv (('call from _) (reply from 42)) (after 0 #f))")
    assert service.close() == 0, service.get_errors()


def test_exit_waits_for_a_paused_server_with_a_file_of_a_nested_task(cluster):
    repl = cluster.start_repl()
    repl.evaluate("""
        (await (async 'n0 (lambda ()
          (await (async 'n1 (lambda () (write 'price (open-output-file "/dev/full"))))))))""")
    node_pid = cluster.get_nodes()["n1"]["os_pid"]
    cluster.pause_node("n1")
    repl.process.stdin.close()
    time.sleep(0.6)
    os.kill(node_pid, signal.SIGCONT)
    assert repl.close() == 1
    repl.wait_for_error("cannot write to /dev/full")

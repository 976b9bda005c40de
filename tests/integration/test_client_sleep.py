"""A client that stops for longer than the failure timeout, or that reaches no server."""

import signal
import time

import pytest

from harness import pause_process, wait_until

# A spawn whose node has not yet fetched its code fails with node-down if the client sleeps.
SPAWN_AND_WAIT = """
    (define (spawn-and-wait node thunk)
      (spawn node (lambda () (send parent 'started) (thunk)))
      (recv ('started #t)))"""


def suspend_client(repl):
    pause_process(repl.process)
    time.sleep(6)
    repl.process.send_signal(signal.SIGCONT)


@pytest.mark.parametrize("cell_home", ["'n0", "(current-node)"])
def test_messages_and_tasks_outlast_a_sleep(cluster, cell_home):
    repl = cluster.start_repl()
    repl.evaluate(f"""
        (define parent (self))
        (define total (await (async {cell_home} (lambda () (box 0)))))
        (define (add-between-delays delay) (sleep delay) (box-add! total 1) (sleep 2) delay)
        (define delays '(0 1 5))
        (define tasks
          (cons (async (current-node) (lambda () (parallel-map add-between-delays delays)))
                (map (lambda (delay) (async 'n1 (lambda () (add-between-delays delay)))) delays)))
        {SPAWN_AND_WAIT}
        (spawn-and-wait 'n2 (lambda ()
          (for-each (lambda (index) (sleep 0.5) (send parent index)) (iota 11))))
        (spawn-and-wait 'n2 (lambda () (sleep 5) (send parent 'late) (error "raised in the sleep")))
        (sleep 0.2)""")
    suspend_client(repl)
    assert repl.evaluate("(map await tasks)") == "((0 1 5) 0 1 5)", repl.get_errors()
    assert repl.evaluate("(recv ('late (map-in-order (lambda (_) (recv)) (iota 11))))") == (
        "(0 1 2 3 4 5 6 7 8 9 10)")
    assert repl.evaluate("(unbox total)") == "6"
    repl.wait_for_error("raised in the sleep")


def test_spawned_process_waits_for_a_cell_of_its_sleeping_client(cluster):
    repl = cluster.start_repl()
    repl.evaluate(f"""
        (define parent (self))
        (define total (box 0))
        {SPAWN_AND_WAIT}
        (define (start-adder delay)
          (spawn-and-wait 'n1 (lambda () (sleep delay) (box-add! total 1) (send parent delay))))
        (length (map start-adder '(1 5)))""")
    suspend_client(repl)
    assert repl.evaluate("(let ((sum (+ (recv) (recv)))) (list sum (unbox total)))") == "(6 2)"


@pytest.mark.parametrize("spawn, send", [("spawn-daemon", "send"), ("spawn", "send/ack")])
def test_recv_raises_once_for_a_send_that_failed_in_a_sleep(cluster, spawn, send):
    repl = cluster.start_repl()
    repl.evaluate(f"""
        (define parent (self))
        ({spawn} 'n1 (lambda () (monitor parent) (send parent 'ready) (recv) ({send} parent 'late)))
        (recv)""")
    suspend_client(repl)
    assert repl.evaluate(
        "(guard (raised ((node-down-error? raised) (error-node raised))) (recv))") == "n1"
    assert repl.evaluate("(begin (spawn 'n1 (lambda () (send parent 'next))) (recv))") == "next"


def test_spawn_that_has_not_started_outlasts_a_sleep(cluster):
    repl = cluster.start_repl()
    repl.evaluate(f"(define parent (self)) {SPAWN_AND_WAIT} (spawn-and-wait 'n1 list)")
    cluster.pause_node("n1")
    repl.evaluate("""
        (let ((prices (make-f64vector 1000000 1.5)))
          (spawn 'n1 (lambda () (send parent (f64vector-length prices)))))""")
    pause_process(repl.process)
    cluster.resume_node("n1")
    suspend_client(repl)
    assert repl.evaluate("(recv (length length) (after 5 'timeout))") == "1000000"


def test_recv_raises_if_the_sending_node_crashes_in_a_sleep(cluster):
    repl = cluster.start_repl()
    repl.evaluate("""
        (define parent (self))
        (spawn 'n1 (lambda () (monitor parent) (send parent 'ready) (recv) (send parent 'late)
                     (register! 'has-sent (spawn-daemon 'n1 (lambda () (recv))))))
        (recv)""")
    pause_process(repl.process)
    wait_until(lambda: cluster.evaluate("(pid? (whereis 'has-sent 'n1))") == "#t")
    cluster.signal_node("n1", signal.SIGKILL)
    wait_until(lambda: not cluster.get_nodes()["n1"]["up"])
    repl.process.send_signal(signal.SIGCONT)
    assert repl.evaluate("""
        (guard (raised ((node-down-error? raised) (error-node raised)))
          (spawn (lambda () (sleep 8) (send parent 'timeout)))
          (recv))""") == "n1"


def test_recv_raises_if_the_sending_node_is_drained_in_a_sleep(cluster):
    repl = cluster.start_repl()
    repl.evaluate("""
        (define parent (self))
        (spawn 'n1 (lambda () (monitor parent) (send parent 'ready) (recv) (send parent 'late)
                     (register! 'has-sent (spawn-daemon 'n1 (lambda () (recv))))))
        (recv)""")
    pause_process(repl.process)
    wait_until(lambda: cluster.evaluate("(pid? (whereis 'has-sent 'n1))") == "#t")
    cluster.signal_node("n1", signal.SIGTERM)
    wait_until(lambda: not cluster.get_nodes()["n1"]["up"])
    repl.process.send_signal(signal.SIGCONT)
    assert repl.evaluate(
        "(guard (raised ((node-down-error? raised) (error-node raised))) (recv))") == "n1"


def test_crash_in_a_sleep_is_reported_only_to_monitors(cluster):
    repl = cluster.start_repl()
    repl.evaluate("""
        (define parent (self))
        (define unrelated (spawn (current-node) (lambda () (reply (cadr (recv)) 'alive))))
        (spawn-monitor 'n1 (lambda () (send parent 'ready) (recv)))
        (recv)""")
    pause_process(repl.process)
    cluster.signal_node("n1", signal.SIGKILL)
    suspend_client(repl)
    assert repl.evaluate("(recv (('down _ _ reason) reason))") == "node-down"
    assert repl.evaluate("(call unrelated 'status)") == "alive"


def test_output_from_a_sleep_precedes_the_result_of_its_task(cluster):
    repl = cluster.start_repl()
    repl.send_input("""(await (async 'n1 (lambda ()
        (newline) (sleep 5) (for-each display (iota 5)) 'done)))""")
    repl.read_line()
    suspend_client(repl)
    assert [repl.read_line(), repl.read_line()] == ["01234", "done"]


def test_nodes_raises_while_no_server_is_reachable(alate):
    server = alate.start_node("server")
    repl = server.start_repl()
    list_nodes = "(guard (raised ((node-down-error? raised) 'unreachable)) (nodes))"
    assert repl.evaluate(list_nodes) == "(server)"
    pause_process(server.process)
    wait_until(lambda: repl.evaluate(list_nodes) == "unreachable")
    server.process.send_signal(signal.SIGCONT)
    wait_until(lambda: repl.evaluate(list_nodes) == "(server)")
    server.process.terminate()
    wait_until(lambda: repl.evaluate(list_nodes) == "unreachable")

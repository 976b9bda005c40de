"""A client's processes end with it or with their evaluation, on every node."""

import signal

from harness import wait_until

START_SLEEPERS = """
(define (start-sleepers name)
  (let ((parent (self)))
    (spawn 'n0 (lambda ()
                 (for-each (lambda (node)
                             (spawn node (lambda ()
                                           (register! name (self))
                                           (send parent 'ready)
                                           (sleep 1000))))
                           (nodes))))
    (for-each (lambda (_) (recv)) (nodes))))
"""


def count_sleepers(cluster, name):
    return int(cluster.evaluate(f"(count (lambda (node) (whereis '{name} node)) (nodes))"))


def test_exit_kills_processes_but_not_daemons(cluster):
    cluster.evaluate(START_SLEEPERS + """
        (start-sleepers 'temporary)
        (spawn-daemon 'n1 (lambda () (start-sleepers 'permanent) (display "daemon output\n")))""")
    wait_until(lambda: count_sleepers(cluster, "temporary") == 0)
    wait_until(lambda: "daemon output" in cluster.read_log("n1"))
    assert count_sleepers(cluster, "permanent") == 3


def test_termination_kills_processes(cluster):
    repl = cluster.start_repl()
    repl.evaluate(START_SLEEPERS + "(start-sleepers 'temporary)")
    repl.process.send_signal(signal.SIGTERM)
    wait_until(lambda: count_sleepers(cluster, "temporary") == 0)
    assert repl.process.wait() == -signal.SIGTERM


def test_termination_skips_the_remaining_input(cluster):
    repl = cluster.start_repl()
    repl.send_input("'started (recv) " + "(+ 1 2) " * 5000)
    assert repl.read_line() == "started"
    repl.process.send_signal(signal.SIGTERM)
    assert repl.process.wait() == -signal.SIGTERM
    assert repl.get_errors().count("killed") <= 2


def test_daemon_may_not_capture_a_cell_of_the_client(cluster):
    result = cluster.run_program(
        "(define total 0) (spawn-daemon (lambda () (set! total 1)))", check=False)
    assert result.returncode == 1
    assert "total" in result.stderr


def test_interrupt_kills_only_the_current_evaluation(cluster):
    repl = cluster.start_repl()
    repl.evaluate(START_SLEEPERS + "(define kept 42) (start-sleepers 'earlier)")
    repl.send_input("(begin (start-sleepers 'current) (let loop () (loop)))")
    wait_until(lambda: count_sleepers(cluster, "current") == 3)
    repl.process.send_signal(signal.SIGINT)
    wait_until(lambda: count_sleepers(cluster, "current") == 0)
    assert repl.evaluate("kept") == "42"
    assert count_sleepers(cluster, "earlier") == 3


def test_repl_survives_a_linked_failure(cluster):
    repl = cluster.start_repl()
    repl.evaluate("(define kept 42) (begin (spawn-link 'n0 (lambda () (raise 'failed))) (recv))")
    repl.wait_for_error("failed")
    assert repl.evaluate("kept") == "42"


def test_uncaught_error_is_reported_at_the_client(cluster):
    repl = cluster.start_repl()
    repl.evaluate("""(spawn 'n1 (lambda () (error "unobserved failure")))""")
    repl.wait_for_error("unobserved failure")


def test_a_name_for_a_remote_daemon_outlives_the_registering_client(cluster):
    cluster.evaluate("""(await (async 'n0 (lambda ()
        (register! 'marker (spawn (lambda () (recv))))
        (register! 'service (spawn-daemon 'n1 (lambda () (reply (cadr (recv)) 'served)))))))""")
    wait_until(lambda: cluster.evaluate("(whereis 'marker 'n0)") == "#f")
    assert cluster.evaluate("(call (whereis 'service 'n0) 'request)") == "served"


def test_client_exits_cleanly_while_its_processes_wait_for_requests(cluster):
    assert cluster.evaluate("""
        (define parent (self))
        (define (block-forever . _) (send parent 'started) (recv))
        (for-each (lambda (wait) (spawn wait) (recv ('started #t)))
                  (list (lambda () (parallel-map block-forever '(1)))
                        (lambda () (parallel-sum block-forever '(1)))
                        (lambda () (await (async block-forever)))
                        (lambda () (job-result (job-submit 'blocked block-forever)))))
        'done""") == "done"

"""`alate drain`, `alate undrain`, and the drain on SIGTERM."""

import signal

import pytest

from harness import wait_until

# Each counter is linked to the client, so a false exit report fails the test.
COUNTERS = """
(define (run-counter count)
  (recv (('call from _) (reply from (cons count (current-node))) (run-counter count))
        (index (unless (= index count) (error "unexpected message" index count))
               (run-counter (+ count 1)))))
(define (start-counters node count)
  (map (lambda (_) (spawn-link node (lambda () (run-counter 0)))) (iota count)))
(define (list-counter-nodes counters)
  (sort (delete-duplicates (map (lambda (pid) (symbol->string (cdr (call pid 'get)))) counters))
        string<?))
(trap-exits! #t)
"""
POLL_MAILBOX = "(recv (message message) (after 0 'empty))"


def test_drain_moves_processes_and_stops_placement(cluster):
    repl = cluster.start_repl()
    repl.evaluate(COUNTERS + "(define counters (start-counters 'n1 2000))")
    repl.evaluate("(dataset-put! 'prices '(1 2 3) '(n1))")
    assert cluster.run_client("drain", "n1").stdout == "n1 is drained\n"
    assert repl.evaluate("(list-counter-nodes counters)") == '("n0" "n2")'
    placement_query = "(and (memq 'n1 (parallel-map (lambda (_) (current-node)) (iota 300))) #t)"
    assert repl.evaluate(placement_query) == "#f"

    cluster.run_client("undrain", "n1")
    wait_until(lambda: repl.evaluate(placement_query) == "#t")
    cluster.kill_node("n1")
    assert repl.evaluate("(list (dataset-ref 'prices) (list-counter-nodes counters))") == (
        '((1 2 3) ("n0" "n2"))')
    assert repl.evaluate(POLL_MAILBOX) == "empty"


def test_drain_moves_string_ports_and_weak_tables_that_were_never_sent(cluster):
    repl = cluster.start_repl()
    repl.evaluate("""
        (define (serve-report port table)
          (recv (('call from text)
                 (write-string text port)
                 (weak-table-set! table (string->symbol text) #t)
                 (reply from (list (get-output-string port) (weak-table-count table)))
                 (serve-report port table))))
        (define server
          (spawn 'n1 (lambda () (serve-report (open-output-string) (make-weak-table)))))
        (call server "a")""")
    assert cluster.run_client("drain", "n1").stdout == "n1 is drained\n"
    cluster.kill_node("n1")
    assert repl.evaluate('(call server "b")') == '("ab" 2)'


def test_migrated_task_reports_the_loss_of_its_new_node(cluster):
    repl = cluster.start_repl()
    repl.evaluate("""
        (define client (self))
        (define task (async 'n0 (lambda () (migrate! 'n1) (send client 'moved) (recv))))
        (recv)""")
    cluster.kill_node("n1")
    assert repl.evaluate("""
        (guard (raised ((node-down-error? raised)
                        (list (error-node raised) (error-outcome raised))))
          (await task))""") == "(n1 unknown)"


def test_drain_moves_a_migrated_task_and_waits_at_its_first_node(cluster):
    repl = cluster.start_repl()
    repl.evaluate("""
        (define client (self))
        (define task
          (async 'n0 (lambda () (migrate! 'n1) (send client (self)) (recv) (current-node))))
        (define pid (recv))""")
    assert cluster.run_client("drain", "n1").stdout == "n1 is drained\n"
    assert "1 running task" in cluster.run_client("drain", "--timeout", 1, "n0", check=False).stderr
    assert repl.evaluate("(send pid 'stop) (await task)") == "n2"
    assert cluster.run_client("drain", "n0").stdout == "n0 is drained\n"


def test_drain_lists_a_referenced_cell(cluster):
    repl = cluster.start_repl()
    repl.evaluate("(define total (await (async 'n1 (lambda () (box 0)))))")
    result = cluster.run_client("drain", "n1", check=False)
    assert result.returncode == 1
    assert "n1 is not drained" in result.stderr and "box" in result.stderr
    assert repl.evaluate("(box-add! total 1)") == "1"


def test_drain_does_not_list_a_cell_that_only_garbage_refers_to(cluster):
    repl = cluster.start_repl()
    repl.evaluate("(define large-heap (iota 2000000))")  # It is collected rarely.
    repl.evaluate("(define total (await (async 'n1 (lambda () (box 0)))))")
    repl.evaluate("(collect-garbage) (define total #f)")
    assert cluster.run_client("drain", "n1").stdout == "n1 is drained\n"


def test_task_is_awaited_while_its_home_drains(cluster):
    repl = cluster.start_repl()
    repl.evaluate("(define task (await (async 'n1 (lambda () (async (lambda () 1))))))")
    drain = cluster.alate.start_process("drain", *cluster.client_options, "--timeout", 2, "n1")
    while drain.poll() is None:
        assert repl.evaluate("(apply + (parallel-map await (make-list 2000 task)))") == "2000"
    assert "task" in cluster.run_client("drain", "n1", check=False).stderr


def test_drain_rejects_an_unknown_name(cluster):
    result = cluster.run_client("drain", "n0", "absent", check=False)
    assert (result.returncode, result.stderr) == (1, "alate: no live server is named absent\n")


def test_process_from_a_nested_task_outlives_the_node_of_its_caller(cluster):
    repl = cluster.start_repl()
    repl.evaluate(COUNTERS + """
        (define (start-in-task) (await (async 'n1 (lambda () (start-counters 'n1 1)))))
        (define counters (await (async 'n1 start-in-task)))""")
    cluster.run_client("drain", "n1", "n2")
    cluster.kill_node("n1")
    assert repl.evaluate("(list-counter-nodes counters)") == '("n0")'


def test_sigterm_drains(cluster):
    repl = cluster.start_repl()
    repl.evaluate(COUNTERS + "(define counters (start-counters 'n1 100))")
    assert repl.evaluate("(list-counter-nodes counters)") == '("n1")'
    cluster.signal_node("n1", signal.SIGTERM)
    wait_until(lambda: not cluster.get_nodes()["n1"]["up"])
    assert repl.evaluate("(list-counter-nodes counters)") == '("n0" "n2")'
    assert repl.evaluate(POLL_MAILBOX) == "empty"


def test_sigterm_waits_for_a_job_that_cannot_be_rerun(cluster):
    repl = cluster.start_repl()
    repl.evaluate("""
        (define client (self))
        (define (await-release) (send client (self)) (recv))
        (job-submit 'settlement
                    (lambda ()
                      (let* ((task (async (car (delete (current-node) (nodes))) await-release))
                             (value (await-release)))
                        (+ value (await task)))))
        (define pids (list (recv) (recv)))""")
    names = repl.evaluate("(map node-of pids)").strip("()").split()
    for name in names:
        cluster.signal_node(name, signal.SIGTERM)
    wait_until(lambda: all("event=drain_waiting" in cluster.read_log(name) for name in names),
               timeout=60, interval=0.5)
    repl.evaluate("(for-each (lambda (pid) (send pid 21)) pids)")
    wait_until(lambda: not any(cluster.get_nodes()[name]["up"] for name in names))
    assert repl.evaluate("(job-result 'settlement)") == "42"


def test_processes_that_arrive_after_a_drain_stay_reachable_while_the_node_stops(cluster):
    repl = cluster.start_repl()
    repl.evaluate(COUNTERS)
    assert cluster.run_client("drain", "n1").stdout == "n1 is drained\n"
    repl.evaluate("(define counters (start-counters 'n1 200))")
    cluster.signal_node("n1", signal.SIGTERM)
    wait_until(lambda: "n1" not in repl.evaluate("(list-counter-nodes counters)")
               and not cluster.get_nodes()["n1"]["up"])
    assert repl.evaluate("(list-counter-nodes counters)") == '("n0" "n2")'
    assert repl.evaluate(POLL_MAILBOX) == "empty"


def test_rolling_restart_under_load_loses_no_message(alate):
    cluster = alate.start_cluster(2, machine_count=2)
    repl = cluster.start_repl()
    repl.evaluate(COUNTERS + """
        (define counters (append-map (lambda (node) (start-counters node 25)) (nodes)))
        (define (run-sender counter count)
          (send counter count)
          (recv (('call from _) (reply from (= (car (call counter 'get)) (+ count 1))) (recv))
                (after 0.005 (run-sender counter (+ count 1)))))
        (define senders
          (map (lambda (counter node) (spawn-link node (lambda () (run-sender counter 0))))
               counters (apply circular-list (nodes))))""")
    for name in [*cluster.get_nodes()] * 2:
        cluster.run_client("drain", name)
        cluster.restart_node(name)
    assert repl.evaluate(POLL_MAILBOX) == "empty"
    assert repl.evaluate("(every (lambda (sender) (call sender 'stop)) senders)") == "#t"


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL, signal.SIGSTOP])
def test_first_messages_survive_the_end_of_a_drained_home(cluster, signal_number):
    repl = cluster.start_repl()
    # No link or earlier message tells the sender's node where a receiver went.
    repl.evaluate("""
        (define main (self))
        (define receivers
          (map (lambda (_) (spawn 'n1 (lambda () (send main (recv))))) (iota 6000)))
        (define sender
          (spawn-link 'n0 (lambda ()
                            (recv)
                            (for-each (lambda (pid index)
                                        (send pid 1)
                                        (when (zero? (modulo index 4)) (sleep 0.001)))
                                      receivers (iota 6000)))))""")
    cluster.run_client("drain", "n1")
    repl.evaluate("(send sender 'start)")
    cluster.signal_node("n1", signal_number)
    total = repl.evaluate("(apply + (map (lambda (_) (recv)) receivers))")
    assert total == "6000", repl.get_errors()

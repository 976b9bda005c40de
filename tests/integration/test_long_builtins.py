"""A call of one built-in procedure, however long, stops no other work, and a kill ends it."""

import re
import signal
from contextlib import suppress
from pathlib import Path

import pytest

from harness import IS_SANITIZED, wait_until

# Shared structure makes each of these a single call that would last for many minutes.
DEFINITIONS = """
(define (repeat-text suffix)
  (make-list 1000000 (string-append (make-string 4000000 #\\x) suffix)))
(define (prepare-equal)
  (let ((left (repeat-text "")) (right (repeat-text ""))) (lambda () (equal? left right))))
(define (prepare-member)
  (let ((key (car (repeat-text "a"))) (texts (repeat-text "b"))) (lambda () (member key texts))))
(define (prepare-comparison)
  (let ((texts (take (repeat-text "") 100000))) (lambda () (apply string-ci=? texts))))
(define (prepare-ratios)
  (let* ((ratio (expt 3/2 2000000))
         (ratios (take (circular-list ratio (* ratio 4/3)) 100000)))
    (lambda () (apply max ratios))))

;; Returns the pid of a process on the server that is about to make the call.
(define (start-long-call prepare)
  (let* ((parent (self))
         (pid (spawn (car (nodes))
                     (lambda ()
                       (let ((call (prepare)))
                         (send parent 'started)
                         (guard (error (#t (send parent 'handled))) (call)))))))
    (recv ('started pid))))
(define (kill-and-wait pid)
  (monitor pid)
  (kill pid)
  (recv (('down _ _ reason) reason) (other other)))
"""
SHORT_REQUEST = "(await (async (car (nodes)) (lambda () (sleep 0.05) (+ 1 2))))"


@pytest.fixture
def server(alate):
    return alate.start_node("server", "--max-memory", "2G", thread_count=1)


def start_client(runner, *options):
    repl = runner.start_repl(*options)
    repl.evaluate(DEFINITIONS)
    return repl


def count_running_threads(server, *names):
    count = 0
    for thread in Path(f"/proc/{server.process.pid}/task").iterdir():
        with suppress(OSError):  # The thread may have ended.
            status = (thread / "stat").read_text()
            count += any(f"(alate-{name}) R " in status for name in names)
    return count


@pytest.mark.parametrize("call", ["equal", "member", "comparison", "ratios"])
def test_other_client_is_served_until_kill_ends_the_call(server, call):
    client = start_client(server)
    client.evaluate(f"(define pid (start-long-call prepare-{call}))")
    assert server.evaluate(SHORT_REQUEST) == "3"
    assert client.evaluate("(kill-and-wait pid)") == "killed"


@pytest.mark.slow
@pytest.mark.skipif(IS_SANITIZED, reason="the limit is 20 times as long")
def test_call_ends_in_a_limit_error_and_the_node_collector_resumes(server):
    client = start_client(server)
    assert client.evaluate("""
        (define (get-limit-message call)
          (guard (error ((limit-error? error) (error-object-message error))) (call)))
        (define cell (await (async (lambda () (box (repeat-text ""))))))
        (define task (async (lambda () (get-limit-message (prepare-equal)))))
        (get-limit-message (lambda () (box-cas! cell (repeat-text "") #f)))
        (await task)""").count("exceeds the limit of 10 s of CPU time") == 2
    assert server.evaluate("(await (async (lambda () (collect-garbage) 'done)))") == "done"


def test_process_kills_its_sibling_on_the_same_worker(server):
    client = start_client(server)
    assert client.evaluate("""
        (await (async (lambda ()
                        (let ((pid (start-long-call prepare-equal)))
                          (sleep 0.1)
                          (kill-and-wait pid)))))""") == "killed"


@pytest.mark.parametrize("start", ["(spawn 'server run-call)", "(job-submit index run-call)"])
def test_one_user_stalls_at_most_two_threads(server, start):
    client = start_client(server, "--user", "hostile")
    client.evaluate(f"""
        (define parent (self))
        (define (run-call)
          (let ((call (prepare-equal)))
            (send parent (self))
            (recv)
            (send parent 'started)
            (call)))
        (for-each (lambda (index) {start}) (iota 6))
        (for-each (lambda (pid) (send pid 'start)) (list-tabulate 6 (lambda (_) (recv))))
        (list (recv) (recv) (sleep 0.5))""")
    assert server.evaluate(SHORT_REQUEST) == "3"
    wait_until(lambda: count_running_threads(server, "worker", "spare") == 2, timeout=8)
    server.run_client("kill", "--user", "hostile")
    wait_until(lambda: count_running_threads(server, "worker", "spare") == 0)


def test_each_of_several_clients_may_stall(server):
    clients = [start_client(server) for _ in range(3)]
    for client in clients:
        client.evaluate("(define pid (start-long-call prepare-equal))")
    assert server.evaluate(SHORT_REQUEST) == "3"
    for client in clients[1], clients[0], clients[2]:
        assert client.evaluate("(kill-and-wait pid)") == "killed"
        assert server.evaluate(SHORT_REQUEST) == "3"


def test_interrupt_ends_the_call_and_keeps_definitions(alate):
    repl = start_client(alate, "--threads", 1)
    repl.evaluate("(define call (prepare-equal)) (define kept 42)")
    repl.send_input("(begin (display 'started) (newline) (flush-output-port) (call))")
    assert repl.read_line() == "started"
    repl.process.send_signal(signal.SIGINT)
    assert repl.evaluate("kept") == "42"


def test_client_exits_while_one_of_its_processes_is_in_a_call(alate):
    source = DEFINITIONS + "(start-long-call prepare-equal) (sleep 0.1) 'done"
    assert alate.evaluate(source, "--threads", 1) == "done"


def test_messages_stay_in_order_across_stalls(server):
    neighbor = server.start_repl()
    neighbor.evaluate("""
        (spawn 'server (lambda () (let repeat ((index 0))
                                    (expt 3 (* 100000 (modulo index 20)))
                                    (repeat (+ index 1)))))""")
    assert server.evaluate("""
        (define count 20000)
        (define (start-relay next)
          (spawn 'server (lambda ()
                           (do () (#f)
                             (let ((index (recv)))
                               (when (= (modulo index 2000) 0) (expt 3 (+ 3000000 index)))
                               (send next index))))))
        (define head (start-relay (start-relay (start-relay (self)))))
        (for-each (lambda (index) (send head index) (when (= (modulo index 100) 0) (sleep 0.001)))
                  (iota count))
        (every (lambda (index) (= (recv) index)) (iota count))""") == "#t"


@pytest.mark.parametrize("expression", [
    "(write tree (open-output-string))",
    '(format "~a~y" 1 tree)',
    "(write-csv (make-table `((text . ,(make-vector 1000 text)))) (open-output-string))",
    "(eval `(quote ,(make-list 1000 text)) (interaction-environment))",
    "(read (open-input-string (string-append \"(\" (string-join numerals) \")\")))",
])
def test_temporary_buffers_are_limited_by_the_memory_share(alate, expression):
    server = alate.start_node("server", "--max-memory", "32M", thread_count=1)
    message = server.evaluate(f"""
        (await (async (lambda ()
          (define tree (fold (lambda (_ child) (list child child)) "leaf" (iota 60)))
          (define text (make-string 100000 #\\x))
          (define numerals (make-list 10000 "#e1e50000"))
          (guard (error ((limit-error? error) (error-object-message error))) {expression}))))""")
    assert re.search("available memory|limit of 1[56] MiB", message)  # The share less its use.


def test_equal_needs_little_memory_for_long_cyclic_vectors(alate):
    server = alate.start_node("server", "--max-memory", "64M", thread_count=1)
    assert server.evaluate("""
        (define (make-cycle) (let ((cycle (make-vector 200000))) (vector-fill! cycle cycle) cycle))
        (await (async (lambda () (equal? (make-cycle) (make-cycle)))))""") == "#t"


def test_long_operation_on_a_remote_cell_does_not_hold_the_node(server):
    client = start_client(server)
    client.evaluate("""
        (define cell (await (async 'server (lambda () (box (repeat-text ""))))))
        (define expected (freeze (repeat-text "")))
        (await (async 'server (lambda () (length expected))))
        (spawn (lambda () (box-cas! cell expected #f)))""")
    wait_until(lambda: count_running_threads(server, "offload") > 0)
    assert server.evaluate(SHORT_REQUEST) == "3"
    assert server.evaluate("""
        (read (await (async (lambda () (open-input-string "(other port)")))))""") == "(other port)"


def test_large_message_keeps_its_dependencies_until_it_is_received(server):
    assert server.evaluate("""
        (define parent (self))
        (define gate (await (async (lambda () (box #f)))))
        (define receiver
          (spawn 'server
                 (lambda ()
                   (do () ((unbox gate)) (sleep 0.01))
                   (do ((count 0 (+ count 1))) ((= count 3)) (collect-garbage))
                   (let* ((first (recv)) (large (recv)) (last (recv)))
                     (match large
                       ((cell procedure frozen . numbers)
                        (set-car! numbers 1)
                        (send parent (list first (unbox cell) (procedure 1) (apply + frozen)
                                           (fold + 0 numbers) last))))))))
        (send receiver 'first)
        (send receiver (cons* (box 'content)
                              (eval '(lambda (x) (cons x 'rare-symbol)) (interaction-environment))
                              (freeze (iota 100))
                              (iota 400000)))
        (send/ack receiver 'last)
        (collect-garbage)
        (set-box! gate #t)
        (recv)""") == "(first content (1 . rare-symbol) 4950 79999800001 last)"


def test_cancelling_a_task_kills_all_of_its_many_processes(server):
    assert server.evaluate("""
        (define parent (self))
        (define (count-processes) (cdr (assq 'process-count (node-stats 'server))))
        (define task (async (lambda ()
                              (list-tabulate 20000 (lambda (_) (spawn (lambda () (recv)))))
                              (send parent 'spawned)
                              (recv))))
        (recv)
        (define initial-count (count-processes))
        (task-cancel! task)
        (do () ((zero? (count-processes)) initial-count) (sleep 0.01))""") == "20001"


def test_large_map_starts_every_task_before_any_has_finished(server):
    assert server.evaluate("""
        (define count 3000)
        (define barrier
          (spawn (lambda () (for-each (lambda (pid) (send pid 'continue))
                                      (list-tabulate count (lambda (_) (recv)))))))
        (equal? (parallel-map (lambda (index) (send barrier (self)) (recv) index) (iota count))
                (iota count))""") == "#t"


def test_kill_at_any_point_of_a_long_call_is_reported(server):
    assert server.evaluate("""
        (define (work . ignored)
          (let* ((numbers (iota 600000)) (port (open-output-string)))
            (write (take numbers 50000) port)
            (send (self) (read (open-input-string (get-output-string port))))
            (eval `(list ,@(take (recv) 200)) (interaction-environment))
            (work (equal? numbers (thaw (freeze numbers))) (make-vector 2000000))))
        (delete-duplicates
         (list-tabulate 30 (lambda (index)
                             (let-values (((pid ref) (spawn-monitor 'server work)))
                               (sleep (* index 0.003))
                               (kill pid)
                               (recv (('down _ _ reason) reason))))))""") == "(killed)"

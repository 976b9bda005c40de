"""What senders, callers, links and monitors see when a node is killed or paused."""

import time

import pytest

from harness import wait_until

DEFINITIONS = """
(define (serve-messages messages)
  (recv (('call from 'list) (reply from (reverse messages)) (serve-messages messages))
        (('call from _) (serve-messages messages))
        (message (serve-messages (cons message messages)))))
(define-syntax describe-failure
  (syntax-rules ()
    ((_ expression)
     (guard (error ((node-down-error? error) (list (error-node error) (error-outcome error))))
       expression))))
(define server (spawn 'n1 (lambda () (serve-messages '()))))
(send/ack server 'first)
"""


@pytest.fixture
def repl(cluster):
    session = cluster.start_repl()
    session.evaluate(DEFINITIONS)
    return session


def wait_for_nodes(repl, names):
    wait_until(lambda: repl.evaluate("(nodes)") == names)


@pytest.mark.parametrize("fault", ["kill_node", "pause_node"])
def test_links_monitors_and_calls_report_the_failure(cluster, repl, fault):
    repl.evaluate("(trap-exits! #t) (link server) (monitor server) (monitor-node 'n1)")
    repl.evaluate("""(define main (self))
        (spawn 'n2 (lambda () (send main (describe-failure (call server 'ignored)))))""")
    getattr(cluster, fault)("n1")
    start_time = time.monotonic()
    reasons = repl.evaluate("""(list (recv (('exit _ reason) reason))
                                     (recv (('down _ 'n1 reason) reason))
                                     (recv (('down _ (? pid?) reason) reason)))""")
    assert time.monotonic() - start_time < 5
    assert reasons == "(node-down node-down node-down)"
    assert repl.evaluate("(car (recv))") == "n1"

    wait_for_nodes(repl, "(n0 n2)")
    assert repl.evaluate("(try-send server 1)") == "#f"
    for operation in ["(send server 1)", "(send/ack server 1)", "(call server 1)",
                      "(spawn 'n1 list)", "(node-stats 'n1)", "(whereis 'name 'n1)",
                      "(migrate! (spawn 'n0 (lambda () (recv))) 'n1)"]:
        assert repl.evaluate(f"(describe-failure {operation})") == "(n1 not-applied)"


def test_recv_raises_a_loss_and_the_pid_works_after_the_pause(cluster, repl):
    cluster.pause_node("n1")
    assert repl.evaluate("(send server 'uncertain) (describe-failure (recv))") == "(n1 unknown)"
    cluster.resume_node("n1")
    wait_until(lambda: repl.evaluate("(try-send server 'last)") == "#t")
    assert repl.evaluate("(call server 'list)") in ("(first last)", "(first uncertain last)")


def test_first_send_after_a_loss_raises_even_when_the_node_is_back(cluster, repl):
    cluster.pause_node("n1")
    assert repl.evaluate("(try-send server 'uncertain)") == "#t"
    repl.evaluate("(monitor-node 'n1)")
    assert repl.evaluate("(car (recv))") == "down"
    cluster.resume_node("n1")
    wait_until(lambda: repl.evaluate("(describe-failure (whereis 'name 'n1))") == "#f")
    assert repl.evaluate("(try-send server 'refused)") == "#f"
    wait_until(lambda: repl.evaluate("(try-send server 'last)") == "#t")
    assert "refused" not in repl.evaluate("(call server 'list)")


def test_short_pause_loses_nothing(cluster, repl):
    repl.evaluate("(monitor server)")
    cluster.pause_node("n1")
    repl.evaluate("(for-each (lambda (index) (send server index)) (iota 1000)) (sleep 1)")
    cluster.resume_node("n1")
    assert repl.evaluate("(equal? (cdr (call server 'list)) (iota 1000))") == "#t"
    assert repl.evaluate("(recv (message message) (after 0 'empty))") == "empty"


def test_restarted_node_is_a_new_incarnation(cluster, repl):
    cluster.kill_node("n1")
    cluster.restart_node("n1")
    wait_until(lambda: repl.evaluate("(describe-failure (await (async 'n1 current-node)))") == "n1")
    assert repl.evaluate("(nodes)") == "(n0 n1 n2)"
    assert repl.evaluate("(describe-failure (call server 'list))") == "(n1 not-applied)"


def test_pid_works_after_every_former_node_is_killed(alate):
    cluster = alate.start_cluster(4)
    repl = cluster.start_repl()
    repl.evaluate(DEFINITIONS + """
        (define main (self))
        (define caller (spawn 'n0 (lambda () (recv) (send main (call server 'list)))))
        (define ref (monitor server))
        (migrate! server 'n2)
        (migrate! server 'n3)""")
    cluster.kill_node("n1")
    cluster.kill_node("n2")
    wait_until(lambda: repl.evaluate("(await (async 'n0 nodes))") == "(n0 n3)")
    assert repl.evaluate("(send caller 'start) (recv)") == "(first)"
    assert repl.evaluate("(kill server) (cadddr (recv))") == "killed"


def test_migration_to_a_paused_node_aborts_and_leaves_one_process(cluster, repl):
    cluster.pause_node("n2")
    repl.evaluate("""(define main (self))
        (spawn 'n0 (lambda ()
                     (for-each (lambda (index) (send server index) (sleep 0.005)) (iota 200))
                     (send main (call server 'list))))""")
    assert repl.evaluate("(describe-failure (migrate! server 'n2))") == "(n2 not-applied)"
    cluster.resume_node("n2")
    assert repl.evaluate("(equal? (cdr (recv)) (iota 200))") == "#t"
    count_query = "(describe-failure (cdr (assq 'process-count (node-stats 'n2))))"
    wait_until(lambda: repl.evaluate(count_query) == "0")
    assert repl.evaluate("(node-of server)") == "n1"


def test_exit_of_a_client_is_no_loss_for_a_message_that_it_received(cluster):
    cluster.evaluate("""
        (define (serve) (send (recv) 'pong) (serve))
        (send (spawn-daemon 'n1 (lambda () (register! 'daemon (self)) (serve))) (self))
        (recv)""")
    for _ in range(3):
        assert cluster.evaluate("(send (whereis 'daemon 'n1) (self)) (recv)") == "pong"


# A message carries its index and how many messages its sender had sent when it was last told of a
# failure, so the receiver can check order, duplicates and untold gaps.
MIGRATING_PEERS = """
(define peer-count 12)
(define (run-peer index)
  (define peers (recv ((? vector? peers) peers)))
  (define rng (make-rng index))
  (define sent-counts (make-vector peer-count 0))
  (define told-counts (make-vector peer-count 0))
  (define expected-indexes (make-vector peer-count 0))
  (define violations '())
  (define migration-count 0)
  (define (send-next peer)
    (let ((count (vector-ref sent-counts peer)))
      (if (try-send (vector-ref peers peer) (list index count (vector-ref told-counts peer)))
          (vector-set! sent-counts peer (+ count 1))
          (vector-set! told-counts peer count))))
  (define (migrate-peer peer)
    (guard (error ((node-down-error? error) #f))
      (migrate! (vector-ref peers peer) (list-ref '(a0 a1 b0 b1) (rng-integer! rng 4)))
      (set! migration-count (+ migration-count 1))))
  (let loop ()
    (recv (('call from _) (reply from (cons migration-count violations)))
          ((sender count told-count)
           (let ((expected (vector-ref expected-indexes sender)))
             (unless (or (= count expected) (and (> count expected) (<= count told-count)))
               (set! violations (cons (list sender expected count told-count) violations)))
             (vector-set! expected-indexes sender (+ count 1))))
          (after 0.001
                 ((if (zero? (rng-integer! rng 5)) migrate-peer send-next)
                  (rng-integer! rng peer-count))))
    (loop)))
(define peers (map (lambda (index) (spawn 'a0 (lambda () (run-peer index)))) (iota peer-count)))
(for-each (lambda (pid) (send/ack pid (list->vector peers))) peers)
(define (collect-reports)
  (guard (error ((node-down-error? error) #f))
    (map (lambda (pid) (call pid 'report)) peers)))
"""


def test_constant_migration_across_pauses_keeps_order_and_every_process(alate):
    cluster = alate.start_cluster(2, machine_count=2)
    repl = cluster.start_repl()
    repl.evaluate(MIGRATING_PEERS)
    for name, pause_seconds in [("a1", 0.5), ("a0", 4.5), ("b1", 4.5)]:
        time.sleep(0.5)
        cluster.pause_node(name)
        time.sleep(pause_seconds)
        cluster.resume_node(name)
    time.sleep(1)
    wait_until(lambda: repl.evaluate("(define reports (collect-reports)) (list? reports)") == "#t")
    assert repl.evaluate("(append-map cdr reports)") == "()"
    assert repl.evaluate("(every positive? (map car reports))") == "#t"


def test_seed_that_restarts_alone_merges_with_the_cluster_again(alate):
    port = alate.allocate_ports()
    seed = alate.start_node("seed", port=port)
    alate.start_node("other", "--join", seed.address)
    repl = seed.start_repl()
    wait_for_nodes(repl, "(other seed)")
    seed.process.kill()
    seed.process.wait()
    alate.start_node("seed", port=port)
    query = "(guard (error ((node-down-error? error) #f)) (await (async 'seed nodes)))"
    wait_until(lambda: repl.evaluate(query) == "(other seed)")

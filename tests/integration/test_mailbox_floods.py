"""However a client fills the mailbox of another client's process, only its senders are stopped."""

import time

import pytest

# It passes over every message but a call, unless it is asked to count and remove them.
START_RECEIVER = """
(define (count-messages count) (recv (_ (count-messages (+ count 1))) (after 0 count)))
(define (serve-calls)
  (recv (('call from 'ping) (reply from 'alive))
        (('call from 'drain) (reply from (count-messages 0))))
  (serve-calls))
(define receiver (spawn 'a0 (lambda () (register! 'receiver (self)) (serve-calls))))
(call receiver 'ping)
"""

SENDER_DEFINITIONS = """
(define target (whereis 'receiver 'a0))
(define (send-until-limited make-value)
  (guard (error ((limit-error? error) 'limited))
    (do ((index 0 (+ index 1))) (#f) (send target (make-value index)))))
(define (make-list-message index) (iota 100))
(define (make-frozen-message index) (list 'data (freeze (make-vector 20000 (cons (self) index)))))
(define (run-sender thunk)
  (spawn-monitor thunk)
  (recv (('down _ _ reason) reason)))
"""

FLOODS = {
    "catching the error": """
        (do ((count 0 (+ count 1))) ((= count 25) 'limited)
          (send-until-limited (lambda (_) (make-vector 3000 0))))""",
    "new senders": """
        (do ((count 0 (+ count 1))) ((= count 3000) 'limited)
          (run-sender (lambda () (send-until-limited make-list-message))))""",
    "one message per sender": """
        (do () ((eq? 'memory-limit (run-sender (lambda () (send target (iota 1000))))) 'limited))
        """,
    "frozen values": "(send-until-limited make-frozen-message)",
}


@pytest.fixture
def cluster(alate):
    return alate.start_cluster(1, "--max-memory", "64M", machine_count=2)


@pytest.fixture
def owner(cluster):
    repl = cluster.start_repl()
    assert repl.evaluate(START_RECEIVER) == "alive"
    return repl


def check_receiver_answers(owner):
    assert owner.evaluate("""
        (do ((count 0 (+ count 1))) ((= count 3)) (await (async 'a0 collect-garbage)))
        (do ((count 0 (+ count 1))) ((= count 100) (call receiver 'ping)) (call receiver 'ping))
        """) == "alive", owner.get_errors()


@pytest.mark.parametrize("node", ["a0", "b0"])
@pytest.mark.parametrize("name", FLOODS)
def test_persistent_flood_stops_only_its_senders(cluster, owner, name, node):
    assert cluster.evaluate(f"""
        {SENDER_DEFINITIONS}
        (guard (error ((limit-error? error) 'limited))
          (await (async '{node} (lambda () {FLOODS[name]}))))""") == "limited"
    check_receiver_answers(owner)


def test_messages_in_transit_from_many_nodes_do_not_end_the_receiver(cluster, owner):
    senders = [cluster.start_repl() for _ in range(12)]
    for sender in senders:
        sender.evaluate(SENDER_DEFINITIONS)
    cluster.pause_node("a0")  # Each sender then has as much in transit as it can.
    for sender in senders:  # All at once, so that the pause stays below the failure timeout.
        sender.send_input("""
            (define-values (pid ref)
              (spawn-monitor (lambda () (send-until-limited make-list-message))))
            (sleep 0.05)
            'sent""")
    assert [sender.read_line() for sender in senders] == ["sent"] * len(senders)
    time.sleep(0.25)  # Slow senders go on filling their windows.
    cluster.resume_node("a0")
    for sender in senders:
        assert sender.evaluate("(recv (('down _ _ reason) reason))") == "memory-limit"
    check_receiver_answers(owner)


def test_sender_continues_once_the_mailbox_is_drained(cluster, owner):
    sender = cluster.start_repl()
    assert sender.evaluate(
        f"{SENDER_DEFINITIONS} (run-sender (lambda () (send-until-limited make-list-message)))"
    ) == "memory-limit"
    assert sender.evaluate("(positive? (call target 'drain))") == "#t"
    assert sender.evaluate("""
        (for-each (lambda (index) (send target index)) (iota 1000))
        (call target 'drain)""") == "1000", sender.get_errors()


def test_slow_receiver_of_frozen_values_makes_its_sender_wait(cluster):
    assert cluster.evaluate("""
        (define parent (self))
        (define receiver
          (spawn-link 'a0 (lambda ()
                            (do ((count 0 (+ count 1))
                                 (sum 0 (+ sum (vector-ref (recv) 0))))
                                ((= count 600) (send parent sum))
                              (sleep 0.004)))))
        (spawn-link 'b0 (lambda ()
                          (do ((index 0 (+ index 1))) ((= index 600))
                            (send receiver (freeze (make-vector 30000 index))))))
        (recv)""") == str(sum(range(600)))

"""A large `send` whose sender exits before it learns whether the message fits at its node."""

import pytest

from harness import IS_SANITIZED, wait_until

# A sanitizer multiplies the time to encode a value. The ratio of the message to the node stays.
SIZE_DIVISOR = 4 if IS_SANITIZED else 1
START_RECEIVER = "(define receiver (spawn-daemon 'small (lambda () (recv))))"
SEND_OVERSIZE = f"(send receiver (make-bytevector {200_000_000 // SIZE_DIVISOR} 1))"
REPORT = "was dropped, because it exceeds the memory limit of node small"


@pytest.fixture
def server(alate):
    return alate.start_node("small", "--max-memory", f"{128 // SIZE_DIVISOR}M")


@pytest.fixture
def large_server(alate, server):
    large_server = alate.start_node("large", "--join", server.address)
    wait_until(lambda: server.evaluate("(length (nodes))") == "2")
    return large_server


@pytest.mark.parametrize("node", ["(current-node)", "'large"])
def test_client_is_told_of_a_refusal_after_the_senders_exit(server, large_server, node):
    repl = server.start_repl()
    repl.evaluate(f"{START_RECEIVER} (spawn {node} (lambda () {SEND_OVERSIZE}))")
    repl.wait_for_error(REPORT)


def test_client_is_told_of_a_refusal_that_the_sender_never_raised(server, large_server):
    repl = server.start_repl()
    repl.evaluate(f"""{START_RECEIVER}
        (define sender (spawn 'large (lambda () {SEND_OVERSIZE} (recv (_ #t) (after 600 #f)))))""")
    wait_until(lambda: "message_refused" in large_server.log_path.read_text())
    repl.evaluate("(send sender 'exit)")
    repl.wait_for_error(REPORT)


def test_program_that_ends_with_an_oversize_send_reports_it(server):
    assert REPORT in server.run_program(f"{START_RECEIVER} {SEND_OVERSIZE}").stderr


def test_program_that_ends_with_a_large_send_delivers_it(alate):
    server = alate.start_node("small", "--max-memory", "128M")
    repl = server.start_repl()
    repl.evaluate("""
        (define main (self))
        (await (async 'small (lambda ()
          (register! 'receiver (spawn (lambda () (send main (bytevector-length (recv)))))))))""")
    server.run_program("(send (whereis 'receiver 'small) (make-bytevector 10000000 1))")
    assert repl.evaluate("(recv)") == "10000000"

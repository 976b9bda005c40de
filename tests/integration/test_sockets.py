"""TCP ports, against sockets of this test process on the loopback address."""

import os
import random
import resource
import select
import socket
import struct
import threading
import time

import pytest

from harness import DEFAULT_TIMEOUT, wait_until

ECHO_SERVER = """
(define listener (tcp-listen 0))
(define (echo-lines input output)
  (let ((line (read-line input)))
    (cond ((eof-object? line) (close-port output) (close-port input))
          (else (write-string (string-append line "\\n") output)
                (flush-output-port output)
                (echo-lines input output)))))
(define server
  (spawn (lambda ()
           (let loop ()
             (let-values (((input output) (tcp-accept listener)))
               (spawn (lambda () (echo-lines input output))))
             (loop)))))
(tcp-listener-port listener)"""


@pytest.fixture
def listener():
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(DEFAULT_TIMEOUT)
        yield server


def format_connect(listener, mode="", host="127.0.0.1"):
    return f'(tcp-connect "{host}" {listener.getsockname()[1]} {mode})'


def accept_peer(listener):
    peer, _ = listener.accept()
    peer.settimeout(DEFAULT_TIMEOUT)
    return peer


def connect_repl(repl, listener, **keywords):
    repl.evaluate(f"(define-values (input output) {format_connect(listener, **keywords)})")
    return accept_peer(listener)


def connect_peer(port):
    return socket.create_connection(("127.0.0.1", int(port)), DEFAULT_TIMEOUT)


def get_error_message(repl, expression):
    return repl.evaluate(
        f"(guard (error ((file-error? error) (error-object-message error))) {expression})")


def test_closing_the_output_port_half_closes(alate, listener):
    repl = alate.start_repl()
    with connect_repl(repl, listener, host="localhost") as peer:
        repl.evaluate('(write-string "λ" output) (write \'(1 2) output) (close-port output)')
        assert peer.makefile().read() == "λ(1 2)"
        peer.sendall("é\r\n(a b) rest".encode())
    assert repl.evaluate("(list (read-line input) (read input))") == '("é" (a b))'
    assert repl.evaluate("(read-string 99 input)") == '" rest"'
    assert repl.evaluate("(eof-object? (read-char input))") == "#t"


def test_binary_ports_carry_more_than_the_buffers_hold(alate, listener):
    repl = alate.start_repl()
    data = os.urandom(20 << 20)
    with connect_repl(repl, listener, mode="'binary") as peer:
        repl.send_input("""(let loop ((bytes (read-bytevector 100000 input)))
                             (cond ((eof-object? bytes) (close-port output))
                                   (else (write-bytevector bytes output)
                                         (loop (read-bytevector 100000 input)))))""")

        def send_data():
            peer.sendall(data)
            peer.shutdown(socket.SHUT_WR)

        threading.Thread(target=send_data).start()
        assert peer.makefile("rb").read() == data


def test_output_arrives_without_a_flush_and_at_exit(alate, listener):
    repl = alate.start_repl()
    with connect_repl(repl, listener) as peer:
        repl.evaluate('(write-string "first\\n" output)')
        stream = peer.makefile()
        assert stream.readline() == "first\n"
        repl.send_input("(begin (write-string (make-string 9000000 #\\a) output) (exit))")
        assert stream.read() == "a" * 9000000


def test_feed_is_read_through_a_proxy_and_across_migrations(cluster, listener):
    repl = cluster.start_repl()
    repl.evaluate(f"""
      (define caller (self))
      (define reader
        (spawn 'n0 (lambda ()
          (let-values (((input output) {format_connect(listener)}))
            (let loop ((lines '()))
              (let ((line (read-line input)))
                (if (eof-object? line)
                    (send caller (list (current-node) (map string->number (reverse lines))))
                    (begin (write-string (string-append line "\\n") output)
                           (loop (cons line lines))))))))))""")
    with accept_peer(listener) as peer, peer.makefile() as echoes:
        for index, node in enumerate(["n1", "n2", "n0", "n1"]):
            repl.evaluate(f"(define mover (spawn (lambda () (migrate! reader '{node}) "
                          "(send caller 'moved))))")
            for number in range(100 * index, 100 * index + 100):
                peer.sendall(f"{number}\n".encode())
                assert echoes.readline() == f"{number}\n"
            assert repl.evaluate("(recv ('moved 'moved))") == "moved"
    assert repl.evaluate("(recv ((node numbers) (list node (equal? numbers (iota 400)))))") == (
        "(n1 #t)")


def test_listener_of_another_node_accepts_and_closes(cluster):
    repl = cluster.start_repl()
    repl.evaluate("(define listener (await (async 'n1 (lambda () (tcp-listen 0 'binary)))))")
    port = repl.evaluate("(tcp-listener-port listener)")
    with connect_peer(port) as peer:
        peer.sendall(b"\xff")
        assert repl.evaluate("""(let-values (((input output) (tcp-accept listener)))
                                  (write-u8 7 output)
                                  (read-u8 input))""") == "255"
        assert peer.recv(1) == b"\7"
    repl.evaluate("(close-port listener)")
    with pytest.raises(ConnectionRefusedError):
        connect_peer(port)


def test_idle_connections_take_no_thread_and_block_no_worker(alate):
    repl = alate.start_repl("--threads=1")
    port = repl.evaluate(ECHO_SERVER).split()[-1]
    peers = [connect_peer(port) for _ in range(300)]
    for index, peer in enumerate(peers):
        peer.sendall(f"{index}\n".encode())
        assert peer.makefile().readline() == f"{index}\n"
    assert len(os.listdir(f"/proc/{repl.process.pid}/task")) < 40
    for peer in peers:
        peer.close()
    wait_until(lambda: len(os.listdir(f"/proc/{repl.process.pid}/fd")) < 100)


def test_closing_a_port_ends_the_waits_for_it(alate, listener):
    repl = alate.start_repl()
    with connect_repl(repl, listener):
        for port, wait in [("input", "read-line"), ("(tcp-listen 0)", "tcp-accept")]:
            assert "closed" in get_error_message(repl, f"""
              (let ((port {port}))
                (spawn (lambda () (sleep 0.1) (close-port port)))
                ({wait} port))""")


def test_connection_of_a_killed_process_closes(alate, listener):
    repl = alate.start_repl()
    repl.evaluate(f"""(define reader (spawn (lambda ()
                        (let-values (((input output) {format_connect(listener)}))
                          (read input)))))""")
    with accept_peer(listener) as peer:
        repl.evaluate("(kill reader)")
        assert peer.recv(1) == b""


def test_failures_name_the_address(alate, listener):
    repl = alate.start_repl()
    port = listener.getsockname()[1]
    assert f"listen on 127.0.0.1:{port}: Address already in use" in get_error_message(
        repl, f"(tcp-listen {port})")
    free_port = alate.allocate_ports()
    assert f"connect to 127.0.0.1:{free_port}: Connection refused" in get_error_message(
        repl, f'(tcp-connect "127.0.0.1" {free_port})')
    with connect_repl(repl, listener) as peer:
        peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    assert f"read from 127.0.0.1:{port}: Connection reset" in get_error_message(
        repl, "(read-line input)")
    assert "Broken pipe" in get_error_message(repl, "(write 1 output) (flush-output-port output)")
    repl.send_input("(exit)")
    assert repl.process.wait(DEFAULT_TIMEOUT) == 0


@pytest.mark.parametrize("expression, message", [
    ('(tcp-connect "127.0.0.1" 0)', "port number"), ("(tcp-listen 65536)", "port number"),
    ("(tcp-listen 0 'text)", "symbol binary"), ('(tcp-listen 0 "")', "a host"),
    ("(tcp-accept (current-input-port))", "a listener"),
    ("(read-line (tcp-listen 0))", "input port")])
def test_bad_arguments_raise(alate, expression, message):
    assert message in alate.run_client("eval", expression, check=False).stderr


def test_task_that_has_connected_is_not_run_again(cluster, listener):
    repl = cluster.start_repl()
    repl.evaluate(f"""(define task (async (lambda ()
                        (let-values (((input output) {format_connect(listener)}))
                          (format output "~a~%" (current-node))
                          (read-line input)))))""")
    with accept_peer(listener) as peer:
        cluster.kill_node(peer.makefile().readline().strip())
        assert repl.evaluate("(guard (error (#t (node-down-error? error))) (await task))") == "#t"
    listener.setblocking(False)
    with pytest.raises(BlockingIOError):
        listener.accept()


def test_sockets_of_one_client_leave_descriptors_for_another(alate):
    server = alate.start_node("server")
    resource.prlimit(server.process.pid, resource.RLIMIT_NOFILE, (256, 256))
    task = """(await (async 'server (lambda ()
                (let loop ((listeners '()))
                  (guard (error ((limit-error? error) listeners))
                    (loop (cons (tcp-listen 0) listeners)))))))"""
    repl = server.start_repl()
    assert repl.evaluate(f"(define listeners {task}) (length listeners)") == "144"
    assert server.evaluate(f"(length {task})") == "36"


@pytest.mark.parametrize("ending", ["(close-port output) (close-port input) (sleep 1000)",
                                    "(close-port output) (exit)", "(exit)"])
def test_unread_input_loses_no_output(alate, listener, ending):
    repl = alate.start_repl()
    with connect_repl(repl, listener) as peer:
        peer.sendall(b"greeting\n")
        repl.send_input("(begin (write-string \"ready\" output) (read-line input)"
                        f" (write-string (make-string 1000000 #\\a) output) {ending})")
        assert peer.recv(5) == b"ready"
        received_size = 0
        while data := peer.recv(20000):
            received_size += len(data)
            if received_size < 500000:
                peer.sendall(b"unread\n")
                time.sleep(0.01)  # The writer finishes first.
        assert received_size == 1000000
    repl.process.kill()


def test_listener_of_a_crashed_process_frees_its_address(alate):
    assert alate.evaluate(f"""
        (map (lambda (index)
               (spawn-monitor (lambda () (tcp-listen {alate.allocate_ports()}) (raise 'crash)))
               (recv (('down _ _ reason) reason)))
             (iota 3))""") == "(crash crash crash)"


@pytest.mark.parametrize("seed", range(6))
def test_random_operations_follow_the_model_of_a_connection(alate, listener, seed):
    """The peer gets each written byte, and the end of its input exactly once the output port is
    closed or both ports are gone. The program reads what the peer sends until then."""
    generator = random.Random(seed)
    repl = alate.start_repl()
    for _ in range(4):
        connect = format_connect(listener, mode="'binary")
        repl.evaluate(f"(define ports (call-with-values (lambda () {connect}) vector))")
        with accept_peer(listener) as peer:
            stream = peer.makefile("rb")
            states = {"input": "open", "output": "open"}
            while "open" in states.values():
                port = generator.choice([name for name in states if states[name] == "open"])
                action = generator.choice(["transfer"] * 3 + ["closed", "dropped"])
                size, byte = generator.choice([1, 4095, 4096, 70000]), generator.randrange(256)
                index = list(states).index(port)
                reference = f"(vector-ref ports {index})"
                if action != "transfer":
                    states[port] = action
                    repl.evaluate(f"(close-port {reference})" if action == "closed" else
                                  f"(vector-set! ports {index} #f) (collect-garbage)")
                elif port == "output":
                    repl.send_input(
                        f"(write-bytevector (make-bytevector {size} {byte}) {reference})")
                    assert stream.read(size) == bytes([byte]) * size
                else:
                    repl.send_input(f"(equal? (read-bytevector {size} {reference})"
                                    f" (make-bytevector {size} {byte}))")
                    peer.sendall(bytes([byte]) * size)
                    assert repl.read_line() == "#t"
                if states["output"] == "closed" or "open" not in states.values():
                    assert stream.read() == b""
                else:
                    assert not select.select([peer], [], [], 0)[0], states


def has_connection_to(port):
    with open("/proc/net/tcp") as table:
        return any(line.split()[2:4] == [f"0100007F:{port:04X}", "01"] for line in table)


@pytest.mark.parametrize("ending", ["", "(vector-fill! ports #f) (collect-garbage)"])
def test_exit_reports_output_that_has_failed_without_raising(alate, listener, ending):
    repl = alate.start_repl()
    connect = format_connect(listener)
    repl.evaluate(f"(define ports (call-with-values (lambda () {connect}) vector))")
    with accept_peer(listener) as peer:
        peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    wait_until(lambda: not has_connection_to(listener.getsockname()[1]))
    repl.evaluate(f"(write 'order (vector-ref ports 1)) {ending}")
    assert repl.close() == 1
    repl.wait_for_error(f"cannot write to 127.0.0.1:{listener.getsockname()[1]}")

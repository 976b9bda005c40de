"""Each effect is complete or reported, in each front end and after each ending of a program."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from alate import Error, connect
from harness import DEFAULT_TIMEOUT, EXECUTABLE, wait_until

SOCKET_SIZE = 8000000
START_SERVICE = """
    (service-start! 'totals 0 (lambda (key total amount)
                                (when (< amount 0) (error "a negative amount"))
                                (values total (+ total amount))))"""
ENDINGS = ["{}", "{} (exit)", "{} (emergency-exit 0)",
           "(spawn (lambda () {} (exit 0))) (recv)"]


def run_script(cluster, source):
    result = cluster.run_program(source, check=False)
    return result.returncode != 0, result.stderr


def run_repl(cluster, source):
    result = cluster.run_client("repl", input=source, check=False)
    return result.returncode != 0, result.stderr


def run_python(cluster, source):
    try:
        with connect(cluster.address, secret_file=cluster.alate.secret_path,
                     executable=EXECUTABLE) as session:
            session.evaluate(source)
    except Error as error:
        return "exited with status 0" not in str(error), str(error)
    return False, ""


@pytest.mark.parametrize("run_front_end", [run_script, run_repl, run_python])
def test_effects_of_a_client(alate, run_front_end):
    cluster = alate.start_cluster(1, thread_count=1)
    cluster.evaluate(START_SERVICE)
    for index, ending in enumerate(ENDINGS):
        for effect, message in [("(service-send 'totals 'key -1)", "a negative amount"),
                                ('(write 1 (open-output-file "/dev/full"))', "No space left")]:
            has_failed, errors = run_front_end(cluster, ending.format(effect))
            assert has_failed and message in errors, (ending, effect, errors)

        path = alate.create_path("report")
        with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as pool:
            received_size = pool.submit(count_received_bytes, listener)
            assert run_front_end(cluster, ending.format(f"""
                (service-send 'totals 'key 1)
                (write 7 (open-output-file "{path}"))
                {format_upload(listener)}"""))[0] is False, ending
            assert received_size.result() == SOCKET_SIZE, ending
        assert path.read_text() == "7"
        assert cluster.evaluate("(service-call 'totals 'key 0)") == str(index + 1)


def format_upload(listener):
    return f"""(let-values (((input output)
                             (tcp-connect "127.0.0.1" {listener.getsockname()[1]} 'binary)))
                 (write-bytevector (make-bytevector {SOCKET_SIZE} 1) output))"""


def count_received_bytes(listener, delay=0.2):
    """The greeting stays unread, so a premature close of the socket discards output."""
    listener.settimeout(DEFAULT_TIMEOUT)
    with listener.accept()[0] as connection:
        connection.settimeout(DEFAULT_TIMEOUT)
        connection.sendall(b"ready\n")
        time.sleep(delay)
        return len(connection.makefile("rb").read())


@pytest.mark.parametrize("ending", ENDINGS[:3])
def test_refused_send_of_a_load_program_is_logged(alate, ending):
    peer = alate.start_node("peer")
    peer.evaluate(START_SERVICE)
    path, log_path = alate.create_path("program.scm"), alate.create_path("loader.log")
    path.write_text(ending.format("(service-send 'totals 'key -1)"))
    with log_path.open("w") as log:
        alate.start_process("node", "--name=loader", "--threads=1", "--join", peer.address,
                            f"--listen=127.0.0.1:{alate.allocate_ports()}", "--load", path,
                            output=log)
    wait_until(lambda: "a negative amount" in log_path.read_text(), DEFAULT_TIMEOUT)


def test_stopping_server_delivers_the_output_of_a_socket(alate):
    server = alate.start_node("server")
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as pool:
        received_size = pool.submit(count_received_bytes, listener, delay=3)
        server.evaluate(f"(await (async 'server (lambda () {format_upload(listener)})))")
        server.process.terminate()
        assert received_size.result() == SOCKET_SIZE
    assert server.process.wait(DEFAULT_TIMEOUT) == 0

"""Connections without the secret, and clients that come and go, leave no state on a server."""

import os
import random
import resource
import socket
import subprocess
from contextlib import ExitStack, suppress
from pathlib import Path

from harness import wait_until

MAX_IDLE_ETCD_CONNECTION_COUNT = 16


def list_descriptors(server):
    """Returns the server's connections to etcd, whose pool grows on demand, and the others."""
    targets = []
    for path in Path(f"/proc/{server.process.pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            targets.append(os.readlink(path))
    lines = subprocess.check_output(["ss", "-xnH"], text=True).splitlines()
    etcd_peers = {f"socket:[{line.split()[7]}]" for line in lines if " client:0 " in line}
    return ([target for target in targets if target in etcd_peers],
            [target for target in targets if target not in etcd_peers])


def count_descriptors(server):
    return len(list_descriptors(server)[1])


def test_idle_and_malformed_connections_are_closed_and_lock_no_client_out(alate):
    http_port = alate.allocate_ports()
    server = alate.start_node("server", "--http", f"127.0.0.1:{http_port}")
    initial_count = count_descriptors(server)
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    generator = random.Random(1)
    with ExitStack() as stack:
        for port, count in [(int(server.address.split(":")[1]), 900), (http_port, 100)]:
            for index in range(count):
                connection = stack.enter_context(socket.create_connection(("127.0.0.1", port)))
                if index % 4 == 0:
                    with suppress(ConnectionError):
                        connection.sendall(generator.randbytes(index + 1))
        assert server.evaluate("(await (async current-node))") == "server"
        wait_until(lambda: count_descriptors(server) <= initial_count)


def test_departed_clients_leave_no_processes_exports_or_descriptors(alate):
    server = alate.start_node("server")
    observer = server.start_repl()
    get_counts = """(let ((stats (node-stats 'server)))
                      (map (lambda (key) (assq key stats)) '(process-count exported-objects)))"""
    expected = observer.evaluate(get_counts)
    initial_count = count_descriptors(server)
    initial_etcd_count = len(list_descriptors(server)[0])
    for index in range(100):
        server.evaluate(f"""
            (define parent (self))
            (spawn 'server (lambda () (group-join! {index}) (send parent (box {index})) (recv)))
            (unbox (recv))""")
    wait_until(lambda: observer.evaluate(get_counts) == expected)
    wait_until(lambda: count_descriptors(server) <= initial_count)
    assert len(list_descriptors(server)[0]) <= initial_etcd_count + MAX_IDLE_ETCD_CONNECTION_COUNT

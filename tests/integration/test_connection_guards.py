"""Connections without the secret, and clients that come and go, leave no state on a server."""

import os
import random
import resource
import socket
from contextlib import ExitStack, suppress
from pathlib import Path

from harness import wait_until


def count_descriptors(server):
    """Omits Unix sockets: clients use TCP, and the pool of connections to etcd grows on demand."""
    targets = []
    for path in Path(f"/proc/{server.process.pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            targets.append(os.readlink(path))
    unix_sockets = {f"socket:[{line.split()[6]}]"
                    for line in Path("/proc/net/unix").read_text().splitlines()}
    return sum(target not in unix_sockets for target in targets)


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
    descriptor_directory = f"/proc/{server.process.pid}/fd"
    initial_total_count = len(os.listdir(descriptor_directory))
    client_count = 20
    for index in range(client_count):
        server.evaluate(f"""
            (define parent (self))
            (spawn 'server (lambda () (group-join! {index}) (send parent (box {index})) (recv)))
            (unbox (recv))""")
    wait_until(lambda: observer.evaluate(get_counts) == expected)
    wait_until(lambda: count_descriptors(server) <= initial_count)
    assert len(os.listdir(descriptor_directory)) < initial_total_count + client_count

"""Relays TCP and UDP between two loopback addresses and delays both directions.

Usage: delay_relay.py ROUND_TRIP_SECONDS PORT...

Prints a line once it listens, and exits at the end of its standard input.
"""

import asyncio
import functools
import os
import select
import selectors
import socket
import sys
from collections.abc import Callable
from contextlib import closing, suppress

SERVER_HOST = "127.0.0.1"
RELAY_HOST = "127.0.0.2"
CHUNK_SIZE = 1 << 18
MAX_QUEUED_CHUNK_COUNT = 64

Address = tuple[str, int]


class MicrosecondSelector(selectors.EpollSelector):
    """Waits in select(2), because epoll_wait(2) rounds a timeout up to whole milliseconds."""

    def select(self, timeout: float | None = None) -> list[tuple[selectors.SelectorKey, int]]:
        if timeout is None or timeout > 0:
            select.select([self], [], [], timeout)
        return super().select(0)


async def copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter,
                      delay: float) -> None:
    """Writes each chunk `delay` seconds after it was read, so that the delays overlap."""
    loop = asyncio.get_running_loop()
    chunks: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(MAX_QUEUED_CHUNK_COUNT)

    async def read_chunks() -> None:
        while True:
            try:
                chunk = await reader.read(CHUNK_SIZE)
            except OSError:
                chunk = b""
            await chunks.put((loop.time() + delay, chunk))
            if not chunk:
                return

    read_task = asyncio.create_task(read_chunks())
    try:
        while True:
            due_time, chunk = await chunks.get()
            await asyncio.sleep(due_time - loop.time())
            if not chunk:
                return
            writer.write(chunk)
            await writer.drain()
    finally:
        read_task.cancel()
        writer.close()


async def relay_connection(port: int, delay: float, reader: asyncio.StreamReader,
                           writer: asyncio.StreamWriter) -> None:
    try:
        server_reader, server_writer = await asyncio.open_connection(SERVER_HOST, port)
    except OSError:  # The node is not listening yet, and the peer will retry.
        writer.close()
        return
    await asyncio.gather(copy_stream(reader, server_writer, delay),
                         copy_stream(server_reader, writer, delay), return_exceptions=True)


def relay_datagrams(port: int, delay: float) -> None:
    """Without datagrams, each connection would start with a smaller window than on a network."""
    loop = asyncio.get_running_loop()
    upstream_sockets: dict[Address, socket.socket] = {}

    def send_datagram(sender: socket.socket, datagram: bytes, destination: Address) -> None:
        with suppress(OSError):
            sender.sendto(datagram, destination)

    def open_socket(address: Address, handle: Callable[[bytes, Address], object]) -> socket.socket:
        opened = socket.socket(type=socket.SOCK_DGRAM)
        opened.setblocking(False)
        opened.bind(address)
        loop.add_reader(opened, lambda: handle(*opened.recvfrom(CHUNK_SIZE)))
        return opened

    def forward_datagram(datagram: bytes, source: Address) -> None:
        if source not in upstream_sockets:
            upstream_sockets[source] = open_socket(
                (SERVER_HOST, 0),
                lambda answer, _: loop.call_later(delay, send_datagram, listener, answer, source))
        loop.call_later(delay, send_datagram, upstream_sockets[source], datagram,
                        (SERVER_HOST, port))

    listener = open_socket((RELAY_HOST, port), forward_datagram)


async def serve_ports(ports: list[int], delay: float) -> None:
    for port in ports:
        relay_datagrams(port, delay)
        await asyncio.start_server(functools.partial(relay_connection, port, delay),
                                   RELAY_HOST, port, backlog=4096)


def main() -> None:
    round_trip_seconds, *ports = sys.argv[1:]
    with closing(asyncio.SelectorEventLoop(MicrosecondSelector())) as loop:
        loop.run_until_complete(serve_ports(list(map(int, ports)), float(round_trip_seconds) / 2))
        loop.add_reader(sys.stdin, os._exit, 0)  # The kernel closes the open connections.
        print("listening", flush=True)
        loop.run_forever()


if __name__ == "__main__":
    main()

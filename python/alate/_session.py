"""Sessions, and the two ways to open one."""

import os
import threading
import weakref
from collections import deque
from collections.abc import Sequence
from typing import Any

from . import _client
from ._client import Client, find_executable
from ._reader import Reader
from ._types import Error, Handle, Symbol
from ._writer import Writer

PathLike = str | os.PathLike[str]


class Session:
    """A client of a cluster, with its own top level. Threads may share one, and take turns."""

    def __init__(self, executable: PathLike | None, options: dict[str, object]) -> None:
        self._client = Client(
            find_executable() if executable is None else os.fspath(executable),
            [f"--{name}={value}" for name, value in options.items() if value is not None])
        self._lock = threading.RLock()
        self._is_in_request = False
        self._released_numbers: deque[int] = deque()
        self._unconfirmed_numbers: list[int] = []
        weakref.finalize(self, self._client.finalize_session)

    def __enter__(self) -> "Session":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Ends the session and its processes, and any evaluation of another thread.

        Raises Error if the client has crashed, or has lost output, a message or a `service-send`.
        """
        error = self._client.stop_process()
        with self._lock:
            if not self._is_in_request:
                self._client.release_resources()
        if error:
            raise error

    def evaluate(self, source: str) -> Any:
        """Evaluates the forms in `source`, and returns the value of the last one."""
        return self._run_request(_client.EVALUATE, source, ())

    def load(self, path: PathLike) -> None:
        """Evaluates the Scheme file `path`."""
        self._run_request(_client.LOAD, "", [os.path.abspath(path)])

    def define(self, name: str | Symbol, value: Any) -> None:
        """Defines the variable `name` as a copy of `value`."""
        self._run_request(_client.DEFINE, str(name), [value])

    def call(self, procedure: str | Symbol | Handle, *arguments: Any) -> Any:
        """Applies `procedure`, which is a variable's name or a Handle, to copies of `arguments`."""
        if isinstance(procedure, Handle):
            return self._run_request(_client.CALL_HANDLE, "", [procedure, *arguments])
        return self._run_request(_client.CALL, str(procedure), arguments)

    def _run_request(self, kind: int, text: str, arguments: Sequence[Any]) -> Any:
        with self._lock:
            if self._is_in_request:
                raise Error("a signal handler or finalizer cannot call the session during a call")
            try:
                self._is_in_request = True
                return self._exchange_request(kind, text, arguments)
            finally:
                self._is_in_request = False

    def _exchange_request(self, kind: int, text: str, arguments: Sequence[Any]) -> Any:
        buffer = self._client.acquire_buffer()
        while self._released_numbers:
            self._unconfirmed_numbers.append(self._released_numbers.pop())
        writer = Writer(buffer, self._released_numbers)
        writer.write_counts(self._unconfirmed_numbers)
        writer.write_text(text)
        writer.write_sequence(arguments)
        request_size = buffer.tell()
        reply_kind, reply_size = self._client.send_request(kind, request_size)
        reader = Reader(buffer, self._released_numbers)
        try:
            if reply_kind == _client.ERROR:
                message, report, backtrace, node = (reader.read_text() for _ in range(4))
                raise Error(message, report.removeprefix("error: ").rstrip(), backtrace, node)
            if reply_size == 0:
                return None
            self._unconfirmed_numbers.clear()
            return reader.read_value()
        finally:
            self._client.trim_buffer(max(request_size, reply_size))


def start(nodes: int = 0, *, threads: int | None = None, max_memory: int | str | None = None,
          executable: PathLike | None = None) -> Session:
    """Opens a session with `nodes` temporary servers on this machine, which end with it."""
    return Session(executable, {"nodes": nodes, "threads": threads, "max-memory": max_memory})


def connect(address: str | Sequence[str], *, secret_file: PathLike | None = None,
            user: str | None = None, threads: int | None = None,
            max_memory: int | str | None = None, executable: PathLike | None = None) -> Session:
    """Opens a session on the running cluster at `address`: one or several of HOST:PORT."""
    return Session(executable, {
        "connect": address if isinstance(address, str) else ",".join(address),
        "secret-file": secret_file and os.fspath(secret_file), "user": user, "threads": threads,
        "max-memory": max_memory})

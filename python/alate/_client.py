"""One `alate serve-python` process. src/cli/python_server.cpp specifies the protocol."""

import ctypes
import mmap
import os
import select
import shutil
import socket
import struct
import subprocess
import threading
from pathlib import Path

from ._output import OutputRelay
from ._types import Error

EVALUATE, CALL, CALL_HANDLE, DEFINE, LOAD, _SYNCHRONIZE, VALUE, ERROR = range(8)

_PROTOCOL_VERSION = 1
_PACKET = struct.Struct("<QQ")
# The buffer is sparse. Its first pages stay allocated, because touching new ones is slow.
_BUFFER_SIZE = 16 << 30
_RETAINED_BUFFER_SIZE = 256 << 20
_MFD_CLOEXEC = 1


def find_executable() -> str:
    bundled_path = Path(__file__).parent / "prefix" / "bin" / "alate"
    path = str(bundled_path) if bundled_path.exists() else shutil.which("alate")
    if path is None:
        raise Error("`alate` is not on PATH; install it, or a wheel that includes it")
    return path


def _create_buffer_file() -> int:
    # Conda's Python lacks os.memfd_create.
    descriptor: int = ctypes.CDLL(None, use_errno=True).memfd_create(b"alate-python", _MFD_CLOEXEC)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return descriptor


class Client:
    """Not thread-safe, apart from stop_process."""

    def __init__(self, executable: str, options: list[str]) -> None:
        self._owner_pid = os.getpid()
        self._is_closed = False
        self._has_unread_reply = False
        self._synchronization_count = 0
        self._output = OutputRelay()
        self._socket, remote_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._socket.setblocking(True)  # Whatever socket.setdefaulttimeout has set.
        remote_socket.setblocking(True)
        self._poll = select.poll()
        self._poll.register(self._socket, select.POLLIN)
        try:
            with remote_socket, open(_create_buffer_file(), "r+b", buffering=0) as buffer_file:
                buffer_file.truncate(_BUFFER_SIZE)
                self.buffer = mmap.mmap(buffer_file.fileno(), _BUFFER_SIZE)
                descriptors = [remote_socket.fileno(), buffer_file.fileno()]
                # In a session of its own, it does not get the terminal's Ctrl-C.
                self._process = subprocess.Popen(
                    [executable, "serve-python", *map(str, descriptors), *options],
                    stdin=subprocess.DEVNULL, stdout=self._output.stdout_descriptor,
                    stderr=self._output.stderr_descriptor, pass_fds=descriptors,
                    start_new_session=True)
        finally:
            self._output.start_thread()
        try:
            if self._receive_packet()[1] != _PROTOCOL_VERSION:
                raise Error(f"{executable} is not of the same release as the Python package")
        except BaseException:
            self.stop_process()
            raise

    def stop_process(self) -> Error | None:
        """Returns an error if this call finds that the process has failed."""
        if self._is_closed or os.getpid() != self._owner_pid:
            return None
        self._is_closed = True
        self._socket.shutdown(socket.SHUT_RDWR)
        self._process.wait()
        self._output.copy_pending_output()
        return self._describe_exit() if self._process.returncode else None

    def finalize_session(self) -> None:
        """The collector may call it in the thread that copies the output, which the exit needs."""
        if self._output.is_copying_thread():
            threading.Thread(target=self.stop_process, name="alate-stop").start()
        else:
            self.stop_process()

    def release_resources(self) -> None:
        """Call after stop_process."""
        self._socket.close()
        self.buffer.close()

    def acquire_buffer(self) -> mmap.mmap:
        """Returns the buffer, once the process no longer uses it."""
        if self._is_closed:
            raise Error("the session is closed")
        if os.getpid() != self._owner_pid:
            raise Error("the session belongs to the parent of this forked process")
        if self._has_unread_reply:
            self._cancel_request()
        return self.buffer

    def trim_buffer(self, used_size: int) -> None:
        if used_size > _RETAINED_BUFFER_SIZE:
            self.buffer.madvise(mmap.MADV_REMOVE, _RETAINED_BUFFER_SIZE)

    def send_request(self, kind: int, size: int) -> tuple[int, int]:
        """Returns the kind and size of the reply. An exception from a signal cancels it."""
        try:
            self._has_unread_reply = True
            self._send_packet(kind, size)
            reply = self._receive_packet()
            self._has_unread_reply = False
            return reply
        except Error:
            raise
        except BaseException:
            self._cancel_request()
            raise
        finally:
            self._output.copy_pending_output()

    def _cancel_request(self) -> None:
        self._synchronization_count += 1
        packet = (_SYNCHRONIZE, self._synchronization_count)
        self._send_packet(*packet)
        while self._receive_packet() != packet:
            pass
        self._has_unread_reply = False

    def _send_packet(self, kind: int, number: int) -> None:
        try:
            self._socket.send(_PACKET.pack(kind, number), socket.MSG_NOSIGNAL)
        except ConnectionError:
            raise self._make_exit_error() from None

    def _receive_packet(self) -> tuple[int, int]:
        # Polars makes the kernel restart `recv` after a SIGINT, so Python's handler would not run.
        self._poll.poll()
        try:
            data = self._socket.recv(_PACKET.size)
        except ConnectionError:
            data = b""
        if not data:
            raise self._make_exit_error()
        kind, number = _PACKET.unpack(data)
        return kind, number

    def _make_exit_error(self) -> Error:
        if self._is_closed:
            return Error("the session is closed")
        self.stop_process()
        return self._describe_exit()

    def _describe_exit(self) -> Error:
        status = self._process.returncode
        cause = f"was killed by signal {-status}" if status < 0 else f"exited with status {status}"
        last_line = self._output.last_error_text.strip().rpartition("\n")[2]
        return Error(f"alate {cause}" + (f": {last_line}" if last_line and status else ""))

"""Copies a client's output to sys.stdout and sys.stderr, which a notebook or a test may replace."""

import codecs
import os
import select
import sys
import threading

_READ_SIZE = 65536
_MAX_ERROR_TEXT_LENGTH = 2000


class OutputRelay:
    def __init__(self) -> None:
        self.last_error_text = ""
        self._streams: dict[int, tuple[str, codecs.IncrementalDecoder]] = {}
        self._lock = threading.Lock()
        self._thread = threading.Thread(target=self._run_thread, name="alate-output", daemon=True)
        self._poll = select.poll()
        self.stdout_descriptor = self._open_pipe("stdout")
        self.stderr_descriptor = self._open_pipe("stderr")

    def _open_pipe(self, stream_name: str) -> int:
        read_end, write_end = os.pipe()
        self._streams[read_end] = stream_name, codecs.getincrementaldecoder("utf-8")("replace")
        self._poll.register(read_end, select.POLLIN)
        return write_end

    def start_thread(self) -> None:
        """Call once the client has inherited the descriptors. Its processes write at any time."""
        os.close(self.stdout_descriptor)
        os.close(self.stderr_descriptor)
        self._thread.start()

    def is_copying_thread(self) -> bool:
        return threading.current_thread() is self._thread

    def copy_pending_output(self) -> None:
        """Returns once all that the client has written before the call has been copied."""
        with self._lock:
            for descriptor, _ in self._poll.poll(0):
                # One read empties a pipe of the default capacity.
                data = os.read(descriptor, _READ_SIZE)
                stream_name, decoder = self._streams[descriptor]
                if not data:
                    self._poll.unregister(descriptor)
                    del self._streams[descriptor]
                    os.close(descriptor)
                self._write_text(stream_name, decoder.decode(data, final=not data))

    def _write_text(self, stream_name: str, text: str) -> None:
        if stream_name == "stderr":
            self.last_error_text = (self.last_error_text + text)[-_MAX_ERROR_TEXT_LENGTH:]
        stream = getattr(sys, stream_name)
        encoding = getattr(stream, "encoding", None) or "utf-8"
        try:
            print(text.encode(encoding, "backslashreplace").decode(encoding), end="", file=stream,
                  flush=True)
        except (OSError, ValueError):
            pass  # The stream is closed. The client would block if this thread ended.

    def _run_thread(self) -> None:
        while descriptors := list(self._streams):
            poll = select.poll()
            for descriptor in descriptors:
                poll.register(descriptor, select.POLLIN)
            poll.poll()
            self.copy_pending_output()

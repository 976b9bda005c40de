#!/usr/bin/python3
"""A Jupyter kernel that forwards each cell to `alate serve-notebook`."""

# The Jupyter packages are only partly annotated.
# mypy: allow-untyped-calls

import argparse
import codecs
import contextlib
import html
import json
import os
import queue
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

from ipykernel.kernelapp import IPKernelApp
from ipykernel.kernelbase import Kernel
from jupyter_client.kernelspec import KernelSpecManager

COMMAND_VARIABLE = "ALATE_KERNEL_COMMAND"
NAME_PATTERN = re.compile(r"""[^\s()\[\]'`,";|#]+""")
READ_SIZE = 65536
OUTPUT_INTERVAL = 0.02

Message = dict[str, Any]
OutputWriter = Callable[[str], object]


class AlateProcess:
    """One `alate serve-notebook`; src/cli/notebook_server.h specifies the protocol."""

    def __init__(self, command: list[str], write_output: OutputWriter) -> None:
        # Jupyter sends SIGINT to the kernel's process group, which includes this child.
        self._process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                         stderr=subprocess.STDOUT)
        self._marker = f"\x1e{uuid.uuid4().hex}"
        self._replies: queue.SimpleQueue[Message] = queue.SimpleQueue()
        self._write_output = write_output
        self._write_request_output: OutputWriter | None = None
        # Processes also write between requests, and would block on a full pipe.
        threading.Thread(target=self._read_output, daemon=True).start()

    def send_request(self, request: Message, write_output: OutputWriter | None) -> Message:
        """Returns the reply. Until then `write_output`, if given, replaces the default writer.

        Once the process has exited, every reply is an error with the key `has_exited`.
        """
        assert self._process.stdin
        self._write_request_output = write_output
        with contextlib.suppress(BrokenPipeError):
            self._process.stdin.write(json.dumps({"id": self._marker, **request}).encode() + b"\n")
            self._process.stdin.flush()
        reply = self._replies.get()
        if "has_exited" in reply:
            self._replies.put(reply)
        return reply

    def stop(self) -> None:
        assert self._process.stdin
        with contextlib.suppress(BrokenPipeError):
            self._process.stdin.close()
        self._process.wait()

    def _read_output(self) -> None:
        assert self._process.stdout
        decoder = codecs.getincrementaldecoder("utf-8")("replace")
        pending = output = ""
        reply_parts: list[str] = []
        while chunk := os.read(self._process.stdout.fileno(), READ_SIZE):
            pending += decoder.decode(chunk)
            while True:
                text, pending = split_before_marker(pending, self._marker)
                output += text
                if "\n" not in pending:
                    break
                part, pending = pending.removeprefix(self._marker).split("\n", 1)
                reply_parts.append(part.removeprefix("+"))
                if not part.startswith("+"):
                    (self._write_request_output or self._write_output)(output)
                    output, self._write_request_output = "", None
                    self._replies.put(json.loads("".join(reply_parts)))
                    reply_parts.clear()
            # Each write is a message to Jupyter, whose clients fall behind a flood of small ones.
            if output and not reply_parts:
                (self._write_request_output or self._write_output)(output)
                output = ""
                time.sleep(OUTPUT_INTERVAL if len(chunk) < READ_SIZE // 8 else 0)
        self._replies.put({"error": f"alate exited with status {self._process.wait()}; "
                                    "the next cell starts a new session", "has_exited": True})


def split_before_marker(text: str, marker: str) -> tuple[str, str]:
    """Splits `text` where `marker` starts, or where a prefix of `marker` ends the text."""
    index = text.find(marker)
    if index < 0:
        index = text.rfind(marker[0])
        if index < 0 or not marker.startswith(text[index:]):
            index = len(text)
    return text[:index], text[index:]


def find_name(code: str, cursor: int) -> tuple[int, str]:
    """Returns the start and the text of the identifier at index `cursor` of `code`."""
    for match in NAME_PATTERN.finditer(code):
        if match.start() <= cursor <= match.end():
            return match.start(), match.group()
    return cursor, ""


def render_table(rows: list[list[str]], row_count: int) -> Message:
    """`rows` is the header followed by the first rows of a table that has `row_count`."""
    def render_row(cells: list[str], tag: str) -> str:
        return f"<tr>{''.join(f'<{tag}>{html.escape(cell)}</{tag}>' for cell in cells)}</tr>"

    caption = f"{len(rows) - 1} of {row_count} rows"
    body = "".join(render_row(row, "td") for row in rows[1:])
    return {"text/html": f"<table><thead>{render_row(rows[0], 'th')}</thead>"
                         f"<tbody>{body}</tbody></table><p>{caption}</p>",
            "text/plain": "\n".join([*map("\t".join, rows), caption])}


def render_reply(reply: Message) -> Message:
    """Returns the MIME bundle for the result in `reply`, which is empty if there is none."""
    if "table" in reply:
        return render_table(**reply["table"])
    if "svg" in reply:
        return {"image/svg+xml": reply["svg"], "text/plain": "#<plot>"}
    return {"text/plain": "\n".join(reply["values"])} if reply["values"] else {}


class AlateKernel(Kernel):
    implementation = "alate"
    implementation_version = "1"
    banner = "Alate"
    language_info = {"name": "scheme", "mimetype": "text/x-scheme", "file_extension": ".scm"}
    _alate: AlateProcess | None = None

    def _send_request(self, request: Message, write_output: OutputWriter | None = None) -> Message:
        if not self._alate:
            self._alate = AlateProcess(json.loads(os.environ[COMMAND_VARIABLE]), self._write_output)
        # Alate handles an interrupt and then replies, so it must not raise KeyboardInterrupt here.
        signal.signal(signal.SIGINT, lambda number, frame: None)
        return self._alate.send_request(request, write_output)

    def _write_output(self, text: str) -> None:
        if text:
            self.send_response(self.iopub_socket, "stream", {"name": "stdout", "text": text})

    def do_execute(self, code: str, silent: bool, *unused: Any, **unused_keywords: Any) -> Message:
        reply = self._send_request({"code": code, "name": f"<cell {self.execution_count}>"},
                                   (lambda text: None) if silent else None)
        if "has_exited" in reply:
            self.do_shutdown(restart=True)
        if "error" in reply:
            lines = reply["error"].splitlines()
            error = {"ename": "error", "evalue": lines[0].removeprefix("error: "),
                     "traceback": lines}
            self.send_response(self.iopub_socket, "error", error)
            return {"status": "error", "execution_count": self.execution_count, **error}
        if not silent and (bundle := render_reply(reply)):
            result = {"execution_count": self.execution_count, "data": bundle, "metadata": {}}
            self.send_response(self.iopub_socket, "execute_result", result)
        return {"status": "ok", "execution_count": self.execution_count, "payload": [],
                "user_expressions": {}}

    def do_complete(self, code: str, cursor: int) -> Message:
        start, _ = find_name(code, cursor)
        names = self._send_request({}).get("names", [])
        matches = sorted({name for name in names if name.startswith(code[start:cursor])})
        return {"status": "ok", "matches": matches, "cursor_start": start, "cursor_end": cursor,
                "metadata": {}}

    def do_inspect(self, code: str, cursor: int, detail_level: int = 0,
                   omit_sections: Any = ()) -> Message:
        _, name = find_name(code, cursor)
        parts: list[str] = []
        self._send_request({"code": f"(help {name})", "name": "<help>"}, parts.append)
        return {"status": "ok", "found": True, "data": {"text/plain": "".join(parts)},
                "metadata": {}}

    def do_shutdown(self, restart: bool) -> Message:
        if self._alate:
            self._alate.stop()
            self._alate = None
        return {"status": "ok", "restart": restart}


def install_kernel(name: str, executable: str, client_options: list[str]) -> None:
    path = shutil.which(executable)
    if not path:
        sys.exit(f"cannot find the executable {executable}; pass its path as --alate")
    command = [os.path.abspath(path), "serve-notebook", *client_options]
    specification = {
        "argv": [sys.executable, os.path.abspath(__file__), "start", "-f", "{connection_file}"],
        "display_name": " ".join(["Alate", *client_options]),
        "language": "scheme",
        "env": {COMMAND_VARIABLE: json.dumps(command)},
    }
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "kernel.json").write_text(json.dumps(specification, indent=2))
        print(KernelSpecManager().install_kernel_spec(directory, name, user=True))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, allow_abbrev=False,
        epilog="Other options, such as --connect or --nodes, are passed to alate.")
    parser.add_argument("action", choices=["install", "start"], help="Jupyter runs `start`")
    parser.add_argument("--name", default="alate", help="the name of the installed kernel")
    parser.add_argument("--alate", default="alate", help="the path of the executable")
    options, other_arguments = parser.parse_known_args()
    if options.action == "install":
        install_kernel(options.name, options.alate, other_arguments)
    else:
        IPKernelApp.launch_instance(other_arguments, kernel_class=AlateKernel)


if __name__ == "__main__":
    main()

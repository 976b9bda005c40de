"""Drives a headless Chromium over its debugging pipe."""

import contextlib
import json
import os
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import IO, Any

from harness import wait_until

OPTIONS = ["--headless", "--no-sandbox", "--no-proxy-server", "--disable-background-networking",
           "--disable-dev-shm-usage", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]


class Page:
    def __init__(self, commands: IO[bytes], replies: IO[bytes], url: str) -> None:
        self._commands = commands
        self._replies = replies
        self._command_count = 0
        self._session: dict[str, str] = {}
        target = self._send_command("Target.createTarget", url=url)
        self._session = self._send_command("Target.attachToTarget", flatten=True, **target)

    def _send_command(self, method: str, **parameters: Any) -> Any:
        self._command_count += 1
        command = {"id": self._command_count, "method": method, "params": parameters}
        self._commands.write(json.dumps(command | self._session).encode() + b"\0")
        self._commands.flush()
        while True:
            text = bytearray()
            while (byte := self._replies.read(1)) != b"\0":
                assert byte, "Chromium has exited"
                text += byte
            reply = json.loads(text)
            if reply.get("id") == self._command_count:
                return reply.get("result", {})

    def evaluate(self, script: str) -> Any:
        """Returns the value of `script`, or None if it throws or the page is still loading."""
        result = self._send_command("Runtime.evaluate", expression=script, returnByValue=True)
        return result.get("result", {}).get("value")


@contextlib.contextmanager
def open_page(url: str, profile_directory: Path) -> Iterator[Page]:
    # Chromium reads commands from descriptor 3, and writes replies to 4.
    command = ["sh", "-c", 'exec chromium "$@" 3<&0 4>&1 </dev/null >/dev/null 2>&1', "sh",
               *OPTIONS, f"--user-data-dir={profile_directory}", "--remote-debugging-pipe"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          start_new_session=True) as browser:
        try:
            assert browser.stdin and browser.stdout
            page = Page(browser.stdin, browser.stdout, url)
            wait_until(lambda: page.evaluate(
                "location.protocol === 'http:' && document.readyState === 'complete'"), 120)
            yield page
        finally:
            os.killpg(browser.pid, signal.SIGKILL)

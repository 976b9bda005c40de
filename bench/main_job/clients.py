"""Drives `alate repl --connect` processes through their pipes, from one thread."""

import os
import selectors
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from skew import Skew

MAX_STARTING_CLIENT_COUNT = 8
EXIT_TIMEOUT = 10
SOURCE_NAMES = ("model.scm", "jobs.scm", "phases.scm", "requests.scm", "ticks.scm",
                "services.scm", "background.scm")


@dataclass
class Request:
    """An expression in evaluation. When it is done, either `numbers` or `error` is set."""

    expression: str
    on_done: Callable[["Request"], None] | None = None
    numbers: list[float] | None = None
    details: list[str] = field(default_factory=list)  # The fields that follow `numbers`.
    error: str = ""

    def is_done(self) -> bool:
        return self.numbers is not None or bool(self.error)


@dataclass
class Client:
    process: "subprocess.Popen[bytes]"
    skew: Skew = Skew()
    fx_rate: float = 1.0
    running_job_count: int = 0
    partial_line: bytes = b""

    def write_source(self, source: str) -> None:
        assert self.process.stdin
        self.process.stdin.write(source.encode() + b"\n")
        self.process.stdin.flush()

    def redefine_pricer(self, redefinition: Skew) -> None:
        self.skew = self.skew.apply_redefinition(redefinition)
        self.write_source(self.skew.format_definition())

    def assign_fx_rate(self, fx_rate: float) -> None:
        self.fx_rate = fx_rate
        self.write_source(f"(set-fx-rate! {fx_rate!r})")


class ClientPool:
    """Starts clients with `command`; each evaluates `definitions` and loads the benchmark."""

    def __init__(self, command: list[str], definitions: str, shared_user: str | None = None):
        self.command = command
        self.shared_user = shared_user
        self.request_timeout = 600.0
        loads = (f'(load "{Path(__file__).resolve().with_name(name)}")' for name in SOURCE_NAMES)
        self.prelude = "\n".join((definitions, *loads))
        self.clients: list[Client] = []
        self.requests: list[Request] = []
        self.startup_requests: list[Request] = []
        self.selector = selectors.DefaultSelector()

    def start_client(self, user: str, library: str = "") -> Client:
        process = subprocess.Popen(
            [*self.command, "--user", self.shared_user or user],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        assert process.stdout
        client = Client(process)
        self.clients.append(client)
        self.selector.register(process.stdout, selectors.EVENT_READ, client)
        client.write_source(f"{self.prelude}\n{library}")
        self.startup_requests.append(self.start_request(client, "(list)"))
        self.wait_for_clients(MAX_STARTING_CLIENT_COUNT)
        return client

    def wait_for_clients(self, max_starting_count: int = 0) -> None:
        while len(self.startup_requests) > max_starting_count:
            self.wait_for_numbers(self.startup_requests.pop(0))

    def start_request(
        self, client: Client, expression: str, on_done: Callable[[Request], None] | None = None
    ) -> Request:
        client.write_source(f"(start-request {len(self.requests)} (lambda () {expression}))")
        self.requests.append(Request(expression, on_done))
        return self.requests[-1]

    def wait_for_numbers(self, request: Request) -> list[float]:
        deadline = time.monotonic() + self.request_timeout
        while not request.is_done() and time.monotonic() < deadline:
            self.poll_answers(0.1)
        if request.numbers is None:
            raise RuntimeError(f"{request.expression} failed: {request.error or 'timeout'}")
        return request.numbers

    def evaluate(self, client: Client, expression: str) -> list[float]:
        return self.wait_for_numbers(self.start_request(client, expression))

    def evaluate_details(self, client: Client, expression: str) -> list[str]:
        request = self.start_request(client, expression)
        self.wait_for_numbers(request)
        return request.details

    def poll_answers(self, timeout: float) -> None:
        for key, _ in self.selector.select(max(timeout, 0)):
            client = key.data
            output = os.read(key.fd, 65536)
            if not output:
                raise RuntimeError(f"a client exited with status {client.process.wait()}")
            *lines, client.partial_line = (client.partial_line + output).split(b"\n")
            for line in lines:
                if not line.startswith(b";"):  # That is a progress report.
                    self.handle_answer(line.decode())

    def handle_answer(self, line: str) -> None:
        index, status, fields = line.split(" ", 2)
        request = self.requests[int(index)]
        if status == "ok":
            numbers, _, details = fields.partition("details")
            request.numbers = list(map(float, numbers.split()))
            request.details = details.split()
        else:
            request.error = fields
        if request.on_done:
            request.on_done(request)

    def close(self) -> None:
        for client in self.clients:
            if client.process.poll() is None:
                client.write_source("(exit)")
        deadline = time.monotonic() + EXIT_TIMEOUT
        for client in self.clients:
            try:
                client.process.communicate(timeout=max(deadline - time.monotonic(), 0.01))
            except subprocess.TimeoutExpired:
                client.process.kill()
        for client in self.clients:
            client.process.wait()

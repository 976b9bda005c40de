#!/usr/bin/env python3
"""Measures process groups on three local machines: latencies, and the CPU time that etcd spends on
many clients that are members of one group and look another up."""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack, closing
from pathlib import Path

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
sys.path.append(str(REPOSITORY_ROOT / "tools/testbed"))
from testbed import NodeGroup, create_secret_file  # noqa: E402

MACHINES = "abc"
PHASE_SECONDS = 20
START_BATCH_SIZE = 10
LATENCY_PROGRAM = """
(define (serve) (recv (('call from _) (reply from #t) (serve))))
(define (start-member node) (spawn-daemon node (lambda () (group-join! 'service) (serve))))
(define members (map start-member (nodes)))
(for-each (lambda (pid) (call pid #t)) members)
(define (print-latency name count procedure)
  (let ((start (current-second)))
    (for-each procedure (iota count))
    (display name) (display "_ms ")
    (display (/ (round (* 1e6 (/ (- (current-second) start) count))) 1000)) (newline)))
(print-latency "lookup" 500 (lambda (_) (assert (= 3 (length (group-members 'service))))))
(print-latency "first_join" 500 group-join!)
(print-latency "member_migration" 500
               (lambda (index) (migrate! (car members) (if (even? index) 'b0 'a0))))
"""
# Each line of input starts a phase, and each line of output ends one.
CLIENT_PROGRAM = f"""
(define (run-phase thunk) (read-line) (thunk) (display "done\\n") (flush-output-port))
(run-phase list)
(run-phase (lambda () (group-join! 'subscribers)))
(run-phase (lambda () (sleep {PHASE_SECONDS})))
(run-phase (lambda ()
             (do ((index 0 (+ index 1))) ((= index {PHASE_SECONDS}))
               (assert (= 3 (length (group-members 'service))))
               (sleep 1))))
(read-line)
"""
PUBLISHER_PROGRAM = """
(define (measure-lookup _)
  (let ((start (current-second)))
    (assert (= {client_count} (length (group-members 'subscribers))))
    (* 1000 (- (current-second) start))))
(round (await (async (lambda () (apply min (map measure-lookup (iota 10)))))))
"""


def read_etcd_seconds(directory: str) -> float:
    """Returns the CPU time of the etcd processes whose files are in `directory`."""
    tick_count = 0
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if f"--data-dir={directory}" in (process / "cmdline").read_text(errors="replace"):
                fields = (process / "stat").read_text().rpartition(")")[2].split()
                tick_count += int(fields[11]) + int(fields[12])
        except OSError:
            pass  # The process has exited.
    return tick_count / os.sysconf("SC_CLK_TCK")


def run_phase(clients: list["subprocess.Popen[str]"]) -> None:
    for client in clients:
        print(file=client.stdin, flush=True)
    for client in clients:
        if client.stdout is None or client.stdout.readline() != "done\n":
            raise RuntimeError(f"client {client.pid} failed")


def print_load(name: str, directory: str, action: Callable[[], None]) -> None:
    start_time, start_seconds = time.monotonic(), read_etcd_seconds(directory)
    action()
    seconds = time.monotonic() - start_time
    core_count = (read_etcd_seconds(directory) - start_seconds) / seconds
    print(f"{name}_seconds {seconds:.2f}\n{name}_etcd_cores {core_count:.3f}", flush=True)


def run_benchmark(arguments: argparse.Namespace, directory: str, stack: ExitStack) -> None:
    addresses: list[str] = []
    for port, machine in enumerate(MACHINES, arguments.base_port):
        group = stack.enter_context(closing(NodeGroup([arguments.alate], Path(directory, machine))))
        group.start_nodes(1, port, "--threads=2", f"--machine={machine}",
                          f"--name-prefix={machine}", *(f"--join={seed}" for seed in addresses))
        addresses.append(f"127.0.0.1:{port}")
    command = [arguments.alate, "eval", "--threads=1", "--connect=" + ",".join(addresses)]
    subprocess.run([*command, LATENCY_PROGRAM], check=True)
    if not arguments.clients:
        return
    clients: list["subprocess.Popen[str]"] = []
    while len(clients) < arguments.clients:
        batch = [subprocess.Popen([*command, CLIENT_PROGRAM], text=True, stdin=subprocess.PIPE,
                                  stdout=subprocess.PIPE)
                 for _ in range(min(START_BATCH_SIZE, arguments.clients - len(clients)))]
        for client in batch:
            stack.enter_context(client)
            stack.callback(client.kill)
        run_phase(batch)
        clients += batch
    print_load("no_members", directory, lambda: time.sleep(PHASE_SECONDS))
    for name in ("joins", "idle_members", "lookups"):
        print_load(name, directory, lambda: run_phase(clients))
    program = PUBLISHER_PROGRAM.format(client_count=arguments.clients)
    print("lookup_of_all_clients_ms", subprocess.check_output([*command, program], text=True))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--alate", default=str(REPOSITORY_ROOT / "build/alate"))
    parser.add_argument("--clients", type=int, default=400)
    parser.add_argument("--base-port", type=int, default=9430)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        os.environ["ALATE_SECRET_FILE"] = str(create_secret_file(Path(directory)))
        run_benchmark(arguments, directory, stack)


if __name__ == "__main__":
    main()

#!/usr/bin/python3
"""Runs one machine's part of the benchmark. Start it on every machine, each with its own --index.

The first indexes are the machines of --servers. They run their nodes until SIGTERM, so they can
serve several runs. The following indexes are the drivers, which pass any other options to run.py.
Every machine records its counters in --output-directory. Collect those directories on one machine,
and give them to breakdown.py.
"""

import argparse
import json
import signal
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

from counters import record_counters
from local_cluster import wait_until_ready
from testbed import COMMAND_TIMEOUT, NodeGroup


def parse_options() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--alate", default=str(Path(__file__).resolve().parents[2] / "build/alate"))
    parser.add_argument("--servers", required=True, type=lambda text: text.split(","),
                        metavar="HOST:PORT,...", help="the first node of each server machine")
    parser.add_argument("--index", required=True, type=int)
    parser.add_argument("--driver-count", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=150,
                        help="server nodes in all; a machine with several runs a router")
    parser.add_argument("--listen-host", default="0.0.0.0")
    parser.add_argument("--secret-file", required=True)
    parser.add_argument("--data-directory", type=Path, help="a server's stored data and logs")
    parser.add_argument("--output-directory", required=True, type=Path)
    parser.add_argument("--sample-interval", type=float, default=2,
                        help="seconds between two samples of the counters")
    options, driver_arguments = parser.parse_known_args()
    server_count = len(options.servers)
    if not 0 <= options.index < server_count + options.driver_count:
        parser.error(f"--index must be below {server_count} servers plus {options.driver_count} "
                     f"drivers and at least 0, not {options.index}")
    if options.nodes < server_count:
        parser.error(f"--nodes must be at least the {server_count} --servers, not {options.nodes}")
    if options.index < server_count and not options.data_directory:
        parser.error("a server requires --data-directory")
    return options, driver_arguments


def wait_for_nodes(options: argparse.Namespace, expected_count: int) -> None:
    deadline = time.monotonic() + COMMAND_TIMEOUT
    while True:
        top = subprocess.run([options.alate, "top", "--json", f"--connect={options.servers[0]}",
                              f"--secret-file={options.secret_file}"], capture_output=True)
        nodes = json.loads(top.stdout)["nodes"] if top.returncode == 0 else []
        up_count = sum(node["status"] == "up" for node in nodes)
        if up_count >= expected_count:
            return
        if time.monotonic() > deadline:
            sys.exit(f"{options.servers[0]} lists {up_count} of {expected_count} nodes after "
                     f"{COMMAND_TIMEOUT} s {top.stderr.decode()}")
        time.sleep(0.5)


def start_server(options: argparse.Namespace, stack: ExitStack) -> None:
    host, port = options.servers[options.index].rsplit(":", 1)
    machine = f"m{options.index}"
    arguments = [f"--machine={machine}", f"--secret-file={options.secret_file}"]
    if options.index > 0:
        wait_for_nodes(options, 1)
        arguments.append(f"--join={options.servers[0]}")
    if len(options.servers) == 1:
        arguments.append("--single-machine")
    options.data_directory.mkdir(0o700, parents=True, exist_ok=True)
    if options.nodes > len(options.servers):
        group = NodeGroup([options.alate], options.data_directory)
        stack.callback(group.close)
        group.start_nodes(len(range(options.index, options.nodes, len(options.servers))), int(port),
                          f"--name-prefix={machine}n", f"--listen-host={options.listen_host}",
                          f"--advertise-host={host}", *arguments)
        return
    log_path = options.data_directory / f"{machine}n1.log"
    with log_path.open("wb") as log_file:
        node = stack.enter_context(subprocess.Popen(
            [options.alate, "node", f"--name={machine}n1", f"--listen={options.listen_host}:{port}",
             f"--advertise={host}:{port}", f"--dir={options.data_directory}", *arguments],
            stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file))
    stack.callback(node.kill)
    wait_until_ready(node, log_path)


def main() -> int:
    options, driver_arguments = parse_options()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    directory = options.output_directory
    directory.mkdir(parents=True, exist_ok=True)
    driver_index = options.index - len(options.servers)
    if driver_index < 0:
        with ExitStack() as stack:
            start_server(options, stack)
            record_counters(directory / f"server-m{options.index}.csv", options.sample_interval,
                            lambda: True)
        return 0
    wait_for_nodes(options, options.nodes)
    with ExitStack() as stack:
        driver = stack.enter_context(subprocess.Popen(
            [sys.executable, Path(__file__).with_name("run.py"), f"--alate={options.alate}",
             f"--connect={','.join(options.servers)}", f"--secret-file={options.secret_file}",
             f"--driver-count={options.driver_count}", f"--driver-index={driver_index}",
             f"--json={directory / f'driver-{driver_index}.json'}", *driver_arguments]))
        stack.callback(driver.terminate)
        record_counters(directory / f"driver-{driver_index}.csv", options.sample_interval,
                        lambda: driver.poll() is None)
    return driver.returncode


if __name__ == "__main__":
    sys.exit(main())

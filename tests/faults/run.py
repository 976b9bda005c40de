#!/usr/bin/python3
"""Runs real clients against real nodes, injects faults, and checks the recorded history.

With --connect it only records, on an existing cluster. Create --history-directory on every machine
first. Afterwards, collect those directories, list your faults in faults.jsonl and run check.py.
"""

import argparse
import os
import shutil
import signal
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

from check import add_check_options, check_directory
from checkers.failures import RECOVERY_TIMEOUT
from clients import ClientGroup
from history import FAULT_FILE_NAME, read_json_lines
from injector import (DISK_FAULT_TYPES, EXCLUSIVE_FAULT_NAMES, FAULT_TYPES, NETWORK_FAULT_TYPES,
                      FaultInjector)
from machines import Machine, SimulatedCluster
from network import LoopbackNetwork, NamespaceNetwork

MOUNT_NAMESPACE_VARIABLE = "FAULT_TEST_HAS_MOUNT_NAMESPACE"
# Name, type, default, description.
NUMERIC_OPTIONS = (
    ("seed", int, 1, "selects the faults and the operations, but not their interleaving"),
    ("duration", float, 90, "minimum seconds of faults"),
    ("machines", int, 3, "simulated machines"),
    ("nodes-per-machine", int, 3, "server nodes on each"),
    ("base-port", int, 7600, "first of one port per node, and per node of one more machine"),
    ("clients", int, 2, "client processes, each of which runs every workload"),
    ("concurrency", int, 1, "multiplies the number of concurrent rounds per client"),
    ("round-duration", float, 8, "mean seconds for which a group of processes works"),
    ("operation-interval", float, 0.02, "mean seconds between two messages of one sender"),
    ("hot-cell-processes", int, 200, "processes that share the hot cell"),
    ("graph-vertices", int, 4000, "size of the cyclic graph that is sent repeatedly"),
    ("dataset-mb", float, 20, "size of each dataset that a job reads"),
    ("client-memory-mb", int, 0, "if not 0, the --max-memory of a client; see refusals.scm"),
    ("fault-gap", float, 3, "mean seconds between two faults"),
    ("concurrent-faults", int, 1, "faults that may overlap; at most --machines and --clients"),
    ("recovery-time", float, RECOVERY_TIMEOUT, "seconds from the last fault to the final rounds"),
    ("timeout", float, 60, "seconds for a client to start, and to exit after its rounds"),
)


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--alate", default=Path(__file__).resolve().parents[2] / "build/alate")
    parser.add_argument("--connect", metavar="HOST:PORT,...", help="use this running cluster")
    parser.add_argument("--secret-file", help="the secret of the cluster given by --connect")
    parser.add_argument("--history-directory", type=lambda text: Path(text).resolve(),
                        help="an empty directory; by default a temporary one, kept on a violation")
    parser.add_argument("--faults", nargs="+", choices=FAULT_TYPES, help="(default: all)")
    parser.add_argument("--long-outages", action="store_true",
                        help="make every outage last until it must have been reported")
    parser.add_argument("--workloads", nargs="+", default=[],
                        help="names from workload/main.scm (default: all)")
    for name, kind, default, description in NUMERIC_OPTIONS:
        parser.add_argument(f"--{name}", type=kind, default=default,
                            help=f"{description} (default {default})")
    add_check_options(parser)
    options = parser.parse_args()
    if options.connect and not options.history_directory:
        parser.error("--connect requires --history-directory")
    if options.history_directory and any(options.history_directory.glob("*")):
        parser.error(f"--history-directory {options.history_directory} is not empty")
    if options.concurrent_faults > min(options.machines, options.clients):
        parser.error("--concurrent-faults exceeds --machines or --clients")
    allowed_faults = [name for name in FAULT_TYPES
                      if options.concurrent_faults == 1 or name not in EXCLUSIVE_FAULT_NAMES]
    options.faults = options.faults or allowed_faults
    if names := set(options.faults) - set(allowed_faults):
        parser.error(f"the faults {sorted(names)} require --concurrent-faults=1")
    return options


def has_disk_faults(options):
    return not options.connect and any(name in DISK_FAULT_TYPES for name in options.faults)


def enter_mount_namespace():
    """Restarts this program as root of its own user and mount namespaces."""
    if MOUNT_NAMESPACE_VARIABLE not in os.environ:
        os.environ[MOUNT_NAMESPACE_VARIABLE] = "1"
        os.execvp("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv])


def start_clients(options, stack, network, addresses, secret_file):
    clients = stack.enter_context(closing(ClientGroup(options, network)))
    for index in range(options.clients):
        clients.start_client(f"client{index}", addresses, secret_file)
    return clients


def record_existing_cluster(options, stack):
    """Returns a message for each client that failed."""
    clients = start_clients(options, stack, LoopbackNetwork(), options.connect, options.secret_file)
    time.sleep(options.duration + options.recovery_time)
    return clients.finish_workloads()


def record_simulated_cluster(options, stack):
    """Returns a message for each client or node that failed."""
    directory = options.history_directory
    needs_namespaces = any(name in NETWORK_FAULT_TYPES for name in options.faults)
    network = stack.enter_context(
        closing(NamespaceNetwork() if needs_namespaces else LoopbackNetwork()))
    cluster = stack.enter_context(closing(SimulatedCluster(network, directory, options.base_port)))
    cluster.is_single_machine = options.machines == 1
    for index in range(options.machines):
        machine = Machine(f"m{index}", options.nodes_per_machine, options.alate, directory, network)
        if has_disk_faults(options):
            machine.mount_disk()
        cluster.start_machine(machine)
    clients = start_clients(options, stack, network, cluster.get_addresses(), cluster.secret_file)
    count = options.concurrent_faults
    injectors = [FaultInjector(cluster, clients.processes, slice(index, None, count), directory,
                               options.seed * count + index, options.long_outages)
                 for index in range(count)]
    with ThreadPoolExecutor(count) as executor:
        for future in [executor.submit(injector.inject_faults, options.faults, options.duration,
                                       options.fault_gap) for injector in injectors]:
            future.result()
    time.sleep(options.recovery_time)
    failures = clients.finish_workloads()
    injected_names = {fault["name"] for fault in read_json_lines(directory / FAULT_FILE_NAME)}
    failures += [f"no {name} fault occurred" for name in set(options.faults) - injected_names]
    failures += [f"the router of {machine.name} crashed" for machine in cluster.machines
                 if machine.count_router_crashes()]
    return failures + [f"the node {name} crashed" for injector in injectors
                       for name in injector.find_crashed_nodes()]


def main():
    options = parse_options()
    if has_disk_faults(options):
        enter_mount_namespace()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Stops the nodes, as Ctrl-C does.
    is_temporary = not options.history_directory
    if is_temporary:
        options.history_directory = Path(tempfile.mkdtemp(prefix="alate-faults-"))
    options.history_directory.mkdir(parents=True, exist_ok=True)
    print(f"seed {options.seed}; history in {options.history_directory}", flush=True)
    record_history = record_existing_cluster if options.connect else record_simulated_cluster
    with ExitStack() as stack:
        failures = record_history(options, stack)
    for failure in failures:
        print(failure)
    if options.connect:
        return 1 if failures else 0
    violation_count = len(failures) + check_directory(options)
    print(f"total: {violation_count} violations")
    if is_temporary and not violation_count:
        shutil.rmtree(options.history_directory)
    return 1 if violation_count else 0


if __name__ == "__main__":
    sys.exit(main())

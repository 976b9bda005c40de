#!/usr/bin/env python3
"""Measures one client's short requests while another runs each of hostile_workloads.scm.

Each run has new nodes with one worker. The columns are the latency of a request, the time that
`kill` takes to end the hostile processes, and the first node's peak resident memory.
"""

import argparse
import os
import re
import subprocess
import sys
import tempfile
from contextlib import closing
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
sys.path.append(str(DIRECTORY.parents[1] / "tools/testbed"))
from testbed import COMMAND_TIMEOUT, NodeGroup, create_secret_file, is_port_free  # noqa: E402

COLUMNS = ("p50", "p99", "max", "kill")


def list_workloads() -> list[str]:
    table = (DIRECTORY / "hostile_workloads.scm").read_text().split("(define workloads")[1]
    return re.findall(r"^   \(([a-z-]+) ", table, re.MULTILINE)


def read_peak_megabytes(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) // 1024


def measure_workload(arguments: argparse.Namespace, workload: str, directory: Path) -> str:
    os.environ["ALATE_SECRET_FILE"] = str(create_secret_file(directory))
    port = next(filter(is_port_free, range(arguments.base_port, 65536)))
    prefix = ["taskset", "-c", arguments.node_cpus] if arguments.node_cpus else []
    client = [arguments.alate, "run", "--threads=1", f"--connect=127.0.0.1:{port}",
              str(DIRECTORY / "isolation.scm"), "--"]
    with closing(NodeGroup([*prefix, arguments.alate], directory / "cluster")) as group:
        group.start_nodes(arguments.nodes, port, "--threads=1", "--max-memory=4G")
        with subprocess.Popen([*client, "hostile", workload], stdin=subprocess.PIPE,
                              stdout=subprocess.PIPE, text=True) as hostile:
            if hostile.stdout is None or hostile.stdout.readline() != "started\n":
                raise RuntimeError(f"the workload {workload} did not start")
            output = subprocess.check_output([*client, "probe", str(arguments.seconds)], text=True,
                                             timeout=COMMAND_TIMEOUT)
            output += hostile.communicate("\n", COMMAND_TIMEOUT)[0]
        peak_megabytes = read_peak_megabytes(group.get_pids()["n0"])
    results = dict(line.split() for line in output.splitlines())
    return "".join(f"{results[name]:>10}" for name in COLUMNS) + f"{peak_megabytes:>10}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--alate", default=str(DIRECTORY.parents[1] / "build/alate"))
    parser.add_argument("--seconds", type=float, default=4, help="of requests in each run")
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--base-port", type=int, default=11200)
    parser.add_argument("--node-cpus", help="a taskset CPU list for the nodes and the router")
    parser.add_argument("--only", nargs="+", choices=list_workloads(), default=list_workloads())
    arguments = parser.parse_args()
    print(f"{'workload':<18}" + "".join(f"{name + ' ms':>10}" for name in COLUMNS) + "   peak MB")
    for workload in arguments.only:
        with tempfile.TemporaryDirectory() as directory:
            row = measure_workload(arguments, workload, Path(directory))
        print(f"{workload:<18}{row}", flush=True)


if __name__ == "__main__":
    main()

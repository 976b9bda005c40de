#!/usr/bin/env python3
"""Times `alate drain` of one of four local nodes, whose processes are linked to a client.

It then restarts that node and checks that every process still answers.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
sys.path.append(str(REPOSITORY_ROOT / "tools/testbed"))
from testbed import COMMAND_TIMEOUT, NodeGroup, create_secret_file  # noqa: E402

CLIENT_PROGRAM = """
(define (serve index) (recv (('call from _) (reply from index) (serve index))))
(define indexes (iota {process_count}))
(define pids (map (lambda (index) (spawn-link 'n1 (lambda () (serve index)))) indexes))
(define (check-processes) (assert (equal? (map (lambda (pid) (call pid 'index)) pids) indexes)))
(check-processes)
(display "ready\\n")
(read-line)
(check-processes)
"""


def measure_drain_seconds(arguments: argparse.Namespace, group: NodeGroup) -> float:
    group.start_nodes(4, arguments.base_port, "--threads=2")
    connect_option = f"--connect=127.0.0.1:{arguments.base_port}"
    program = CLIENT_PROGRAM.format(process_count=arguments.processes)
    with subprocess.Popen([arguments.alate, "eval", connect_option, program], text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as client:
        if client.stdout is None or client.stdout.readline() != "ready\n":
            raise RuntimeError("the processes did not start")
        start_time = time.monotonic()
        subprocess.check_output([arguments.alate, "drain", "n1", connect_option])
        seconds = time.monotonic() - start_time
        group.restart_node("n1")
        client.communicate("\n", COMMAND_TIMEOUT)
    if client.returncode != 0:
        raise RuntimeError("a process did not answer after the drain")
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--alate", default=str(REPOSITORY_ROOT / "build/alate"))
    parser.add_argument("--processes", type=int, default=15000)
    parser.add_argument("--base-port", type=int, default=9420)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        os.environ["ALATE_SECRET_FILE"] = str(create_secret_file(Path(directory)))
        with closing(NodeGroup([arguments.alate], Path(directory, "cluster"))) as group:
            print(f"drain_seconds {measure_drain_seconds(arguments, group):.3f}")


if __name__ == "__main__":
    main()

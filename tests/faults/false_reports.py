#!/usr/bin/env python3
"""Counts the channel timeouts of healthy nodes on a bad network. Each node is a separate
`alate node` in a network namespace of its own. The executable is $ALATE or build/alate.

loss: every node monitors and calls every other, while packets are lost at random.
upload, download: a client sends a value to every node, or gets one, over a slow link.
"""

import argparse
import contextlib
import itertools
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
sys.path.append(str(REPOSITORY_ROOT / "tools/testbed"))
from network import NamespaceNetwork  # noqa: E402
from testbed import create_secret_file  # noqa: E402

ALATE = os.environ.get("ALATE", str(REPOSITORY_ROOT / "build/alate"))
PORT = 7400

PRELUDE = """
(define (catch-failure thunk) (guard (raised ((node-down-error? raised) 'failed)) (thunk)))
(define (count-failures results) (count (lambda (result) (eq? result 'failed)) results))
(define (await-all tasks) (map (lambda (task) (catch-failure (lambda () (await task)))) tasks))
(define (count-timeouts node) (cdr (assq 'channel-timeouts (node-stats node))))
(do () ((= (length (nodes)) {node_count})) (sleep 0.2))
(define servers (nodes))
(define (report text) (display text) (newline) (flush-output-port) (read-line))
(define (make-row) (list->vector (iota {element_count} 1000000000000)))
(define (serve-calls) (recv (('call from _) (reply from #t))) (serve-calls))
(define targets (map (lambda (node) (spawn node serve-calls)) servers))
(define (time-call target)
  (sleep 0.02)
  (let ((start-time (current-second)))
    (catch-failure (lambda () (call target #t)))
    (* 1000 (- (current-second) start-time))))
(define (call-targets)
  (for-each monitor targets)
  (do ((deadline (+ (current-second) {duration}))
       (latencies '() (append (map time-call targets) latencies)))
      ((> (current-second) deadline) latencies)))
(define (describe-latencies latencies)
  (define (get-percentile percent)
    (list-ref (sort latencies <) (quotient (* percent (- (length latencies) 1)) 100)))
  (if (null? latencies)
      ""
      (apply format ", calls p50 ~0,1F, p99 ~0,1F, max ~0,1F ms"
             (map get-percentile '(50 99 100)))))
(report "ready")
(define start-time (current-second))
(define results (await-all (map (lambda (node) {task}) servers)))
(report (format "~0,1F s, ~a failed tasks~a" (- (current-second) start-time)
                (count-failures results) (describe-latencies (concatenate (filter list? results)))))
(sleep 10)
(report (format "~a timeouts" (apply + (map count-timeouts (cons (current-node) servers)))))
"""
TASKS = {
    "loss": "(async node call-targets)",
    "upload": "(let ((row (make-row))) (async node (lambda () (vector-length row))))",
    "download": "(async node make-row)",
}


def start_process(stack, command, **keywords):
    process = subprocess.Popen(command, start_new_session=True, text=True, **keywords)
    stack.callback(process.wait)
    stack.callback(os.killpg, process.pid, signal.SIGKILL)
    return process


def run_scenario(options, stack):
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    os.environ["ALATE_SECRET_FILE"] = str(create_secret_file(directory))
    network = stack.enter_context(contextlib.closing(NamespaceNetwork()))
    names = [f"n{index}" for index in range(options.nodes)]
    hosts = {name: network.add_host(name) for name in [*names, "client"]}
    if options.block_udp:
        stack.enter_context(network.drop_packets(list(itertools.permutations(hosts, 2)), "udp"))
    seed = f"{hosts['n0'][0]}:{PORT}"
    for name in names:
        address, prefix = hosts[name]
        start_process(stack, [*prefix, ALATE, "node", f"--name={name}", f"--machine={name}",
                              f"--dir={directory / name}", "--threads=1",
                              f"--listen={address}:{PORT}", f"--join={seed}"],
                      stderr=None if options.log else subprocess.DEVNULL)
        time.sleep(1 if name == "n0" else 0.01)
    program = directory / "program.scm"
    program.write_text(PRELUDE.format(node_count=options.nodes, task=TASKS[options.scenario],
                                      duration=options.duration,
                                      element_count=options.kilobytes * 1000 // 7))
    client = start_process(stack, [*hosts["client"][1], ALATE, "run", "--threads=1", "--connect",
                                   seed, program], stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def read_next_report():
        print(file=client.stdin, flush=True)
        return client.stdout.readline().strip()

    if client.stdout.readline() != "ready\n":
        sys.exit("the client has failed")
    if options.scenario == "loss":
        with network.lose_packets(options.loss_percent / 100):
            summary = read_next_report()
    else:
        limit = network.limit_bandwidth if options.scenario == "upload" else network.limit_input
        limit("client", options.megabits)
        summary = read_next_report()
    print(f"{summary}, {read_next_report()}")


def main():
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", choices=TASKS)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--log", action="store_true", help="print the log of each server")
    parser.add_argument("--block-udp", action="store_true")
    parser.add_argument("--loss-percent", type=float, default=3)
    parser.add_argument("--duration", type=int, default=30, help="of the loss, in seconds")
    parser.add_argument("--megabits", type=int, default=1, help="per second, of the slow link")
    parser.add_argument("--kilobytes", type=int, default=350, help="of each value")
    with contextlib.ExitStack() as stack:
        run_scenario(parser.parse_args(), stack)


if __name__ == "__main__":
    main()

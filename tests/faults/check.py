#!/usr/bin/python3
"""Checks a recorded history against every guarantee. The exit status is 1 on a violation."""

# The checks of each workload:
# - Messages, with and without migration: order, duplicates, unreported gaps and losses,
#   acknowledgements, structural equality, one runner, no lost process.
# - Small messages at full speed: order, duplicates, unreported gaps and equality, by the receiver.
# - Cells, ports, weak tables: linearizability, no doubled addition, no conflict without another
#   write, `not-applied` outcomes, no early release.
# - Links, monitors, groups: one report, within 5 s; no node-down without a fault between the two
#   nodes; a lookup reflects every confirmed change.
# - Tasks, jobs, datasets: answers, no doubled effect, output once, write-once names, no failure of
#   work without effects.
# - Services: each key is linearizable; a request is applied at most once and in its sender's order,
#   and fails only after an outage of 30 s.
# - Cancellation, refused migrations, drains: no process runs 5 s after its cancellation; a refusal
#   breaks no link; the stop of a drained node kills no older process.
# - Every operation, also one that never returns: no node-down unless a node or the quorum that it
#   needs was unreachable; an end within 5 s without a quorum, and within 10 s otherwise.
# - A last round of each: no error from 5 s after the last fault.

import argparse
import gc
import sys
from collections import Counter
from pathlib import Path

from checkers import deadlines, failures, messages, objects, processes, services, storage, tasks
from history import read_history

SAFETY_CHECKERS = (
    messages.check_order, messages.check_failed_sends, messages.check_gaps,
    messages.check_acknowledgements, messages.check_equality,
    objects.check_counters, objects.check_logs, objects.check_registers, objects.check_conflicts,
    objects.check_doubled_additions,
    processes.check_single_runner, processes.check_lost_processes, processes.check_exit_reports,
    processes.check_unexpected_errors, processes.check_progress, processes.check_refused_migrations,
    tasks.check_answers, tasks.check_effects, tasks.check_console_output, tasks.check_dataset_names,
    tasks.check_cancelled_jobs, storage.check_stored_values, storage.check_durability,
    services.check_service_logs, services.check_service_replies,
)
# These hold only if the operating system runs each node at least every few seconds.
TIMING_CHECKERS = (
    messages.check_silent_losses, failures.check_false_failures, failures.check_task_availability,
    failures.check_groups, processes.check_drains, deadlines.check_report_delays,
    deadlines.check_catalog_delays, deadlines.check_durations, deadlines.check_cancellations,
    services.check_service_availability,
)
CRASH_MARKERS = ("Sanitizer", "runtime error:", "internal error:")


def find_crash_reports(directory):
    return [f"{path}: {line}" for path in directory.rglob("*.log")
            for line in path.read_text(errors="replace").splitlines()
            if any(marker in line for marker in CRASH_MARKERS)]


def print_statistics(history):
    print("faults:", dict(Counter(fault.name or fault.kind for fault in history.faults)))
    deliveries = [delivery for stream in messages.find_streams(history)
                  for delivery in stream.match_receipts()]
    print("messages received:", dict(Counter(send.arguments["kind"] for send, _ in deliveries)))
    print("messages checked by their receivers:",
          sum(operation.result or 0 for operation in history.select_operations("receive-streams")))
    print("resumptions of jobs:",
          sum(operation.result or 0 for operation in history.select_operations("job-resumptions")))
    skew = max((send.start - receipt["time"] for send, receipt in deliveries), default=0)
    if skew > history.clock_error:
        print(f"--clock-error is too small: a message arrived {skew:.3f} s before it was sent")
    delays = [delay for delay, _, _ in deadlines.measure_report_delays(history)]
    print(f"failure reports: {len(delays)}, the slowest after {max(delays, default=0):.2f} s")
    counts = Counter((operation.name, bool(operation.error)) for operation in history.operations)
    print(f"{'operation':<16}{'succeeded':>10}{'failed':>10}")
    for name in sorted({name for name, _ in counts}):
        print(f"{name:<16}{counts[name, False]:>10}{counts[name, True]:>10}")


def check_directory(options):
    """Prints a report on `options.history_directory`, and returns the number of violations."""
    gc.disable()  # The history is millions of objects that all stay alive.
    history = read_history(options.history_directory, options.clock_error)
    print_statistics(history)
    checkers = SAFETY_CHECKERS + (() if options.skip_timing_checks else TIMING_CHECKERS)
    results = {checker.__name__: list(checker(history)) for checker in checkers}
    results["find_crash_reports"] = find_crash_reports(options.history_directory)
    for name, violations in results.items():
        print(f"{name}: {len(violations)} violations")
        for violation in violations[:options.example_count]:
            print(f"    {violation}")
    return sum(map(len, results.values()))


def add_check_options(parser):
    parser.add_argument("--clock-error", type=float, default=1e-5, metavar="SECONDS",
                        help="largest difference between the clocks of two machines")
    parser.add_argument("--skip-timing-checks", action="store_true",
                        help="omit the checks that a starved node would fail")
    parser.add_argument("--example-count", type=int, default=5,
                        help="violations to print per checker")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history_directory", type=Path,
                        help="has the files of every machine, and faults.jsonl (see history.Fault)")
    add_check_options(parser)
    return 1 if check_directory(parser.parse_args()) else 0


if __name__ == "__main__":
    sys.exit(main())

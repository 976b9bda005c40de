"""Time limits of failure reports and of every operation, also of one that never returned."""

import math

from checkers.reachability import (CATALOG_OPERATIONS, JOB_RESULT_OPERATIONS, OUTAGE_KINDS,
                                   RECOVERY_TIMEOUT, REPORT_TIMEOUT, denies_quorum,
                                   find_blocking_faults, find_fatal_faults)
from history import STORAGE_FAULT_KINDS, WATCH_OPERATIONS

# How long an operation may take while everything that it needs is reachable.
OPERATION_TIMEOUT = 10
# How long a client that has woken waits for its network.
WAKE_TIMEOUT = 30
# A client takes a stall of 1.75 s for a sleep. The rest is a margin for its scheduling.
MIN_SLEEP_DURATION = 1
# How long a client's work waits for it, once it has been reported as down.
ABANDONMENT_TIMEOUT = 300


def find_wait_end(history, operation):
    """An operation that never returned was still waiting when its node was killed."""
    if operation.end < math.inf:
        return operation.end
    return min((fault.start for fault in find_fatal_faults(history, operation.actor)),
               default=math.inf)


def find_deadline(history, operation, start):
    """Returns the time REPORT_TIMEOUT after `start`, or after the caller's node has resumed."""
    deadline = start + REPORT_TIMEOUT + history.clock_error
    for pause in sorted(history.find_faults(start, math.inf, ["pause"]),
                        key=lambda fault: fault.start):
        if pause.start < deadline and {*pause.nodes} & history.find_possible_nodes(
                operation.actor, start, deadline):
            deadline = max(deadline, pause.end + REPORT_TIMEOUT + history.clock_error)
    return deadline


def extend_deadline_after_wake(history, operation, first_wake_time, deadline, min_duration=0):
    """An operation on its own client may wait longer if that has woken since `first_wake_time`."""
    own_client = history.get_own_client(operation.actor)
    if operation.node != own_client:
        return deadline
    sleeps = history.find_faults(first_wake_time, deadline, ["pause"], own_client)
    return max([deadline, *(sleep.end + WAKE_TIMEOUT + REPORT_TIMEOUT for sleep in sleeps
                            if sleep.end - sleep.start >= min_duration)])


def is_relayed(history, fault):
    """Whether `fault` cuts a client off from one machine, so that another relays its traffic."""
    return fault.kind == "partial-partition" and any(
        node in history.client_nodes.values() for node in (*fault.nodes, *fault.peers))


def find_report_deadline(history, operation, fault):
    """Returns the time by which `operation` must have completed because of `fault`, or None."""
    start = max(operation.start, fault.active_start)
    deadline = find_deadline(history, operation, start)
    own_client = history.get_own_client(operation.actor)
    if operation.name not in WATCH_OPERATIONS:
        deadline = extend_deadline_after_wake(history, operation, fault.start, deadline)
    # A process that is migrating sees the report when it resumes.
    deadline = max([deadline, *(migration.end + 1 for migration in
                                history.migrations_by_target.get(operation.actor.name, ())
                                if migration is not operation and migration.start < deadline)])
    target = history.actors.get(operation.arguments.get("target"))
    is_permanent = fault.kind == "kill" and operation.start + history.clock_error < fault.start
    if not is_permanent and fault.active_end < deadline:
        return None
    if target and not target.has_ended and find_fatal_faults(history, target) == [fault]:
        return deadline
    nodes = history.find_possible_nodes(operation.actor, fault.start, deadline)
    peers = (history.find_possible_nodes(target, fault.start, deadline) if target
             else {operation.arguments.get("peer")})
    if not all(peer and node != peer and fault.separates_nodes(node, peer)
               for node in nodes for peer in peers):
        return None
    if operation.name in WATCH_OPERATIONS and is_relayed(history, fault):
        return None  # It may remain in effect. Any other operation gets an answer or an error.
    if "object" in operation.arguments and own_client in peers:
        deadline += ABANDONMENT_TIMEOUT  # check_durations() applies once the client returns.
        return deadline if deadline <= fault.active_end else None
    return deadline


def measure_report_delays(history):
    """Yields (seconds, operation, fault) for each operation that had to report a fault."""
    for operation in history.operations:
        if (operation.name == "await-loss"
                or not operation.error and operation.end - operation.start < REPORT_TIMEOUT):
            continue
        end = find_wait_end(history, operation)
        for fault in history.find_faults(operation.start, end):
            if deadline := find_report_deadline(history, operation, fault):
                yield end - deadline + REPORT_TIMEOUT, operation, fault


def check_report_delays(history):
    for delay, operation, fault in measure_report_delays(history):
        if delay > REPORT_TIMEOUT:
            yield f"no report for {delay:.2f} s of the {fault.kind} at {fault.start}: {operation}"


def check_catalog_delays(history):
    """Without a quorum an operation ends in time, and it never raises node-down later."""
    for operation in history.select_operations(*CATALOG_OPERATIONS):
        end = find_wait_end(history, operation)
        if end - operation.start <= REPORT_TIMEOUT:
            continue
        latest_deadline = find_deadline(history, operation, operation.start)
        for fault in find_blocking_faults(history, operation):
            deadline = find_deadline(history, operation, max(operation.start, fault.active_start))
            # A server that falls silent after the wake ends the wait. A failed catalog does not.
            lookback = WAKE_TIMEOUT if fault.kind in STORAGE_FAULT_KINDS else 0
            deadline = extend_deadline_after_wake(history, operation, fault.start - lookback,
                                                  deadline, MIN_SLEEP_DURATION)
            latest_deadline = max(latest_deadline, deadline)
            if deadline < min(end, fault.active_end) and denies_quorum(history, [fault],
                                                                       operation.node, all):
                yield f"still waited {REPORT_TIMEOUT} s after the loss of the quorum: {operation}"
        if (operation.error == "node-down" and end > latest_deadline
                and operation.name not in JOB_RESULT_OPERATIONS):
            yield f"raised after more than {REPORT_TIMEOUT} s: {operation}"


def measure_longest_gap(start, end, intervals):
    """Returns the length of the longest part from `start` to `end` that no interval covers."""
    longest_gap = 0
    for interval_start, interval_end in sorted([*intervals, (end, end)]):
        longest_gap = max(longest_gap, min(interval_start, end) - start)
        start = max(start, interval_end)
    return longest_gap


def find_earliest_end(history, operation):
    """Returns the time until which `operation` waits on purpose."""
    target = history.actors.get(operation.arguments.get("target"))
    if operation.name in WATCH_OPERATIONS and target:
        kills = [] if target.has_ended else find_fatal_faults(history, target)
        return max(operation.start, target.last_time, *(fault.active_start for fault in kills))
    return max(operation.start, operation.arguments.get("until", 0))


def check_durations(history):
    """A fault that leaves an operation what it needs delays it only until it is detected."""
    for operation in history.operations:
        if operation.end - operation.start <= OPERATION_TIMEOUT:
            continue
        start, end = find_earliest_end(history, operation), find_wait_end(history, operation)
        intervals = [(fault.start, fault.active_start + REPORT_TIMEOUT)
                     for fault in history.find_faults(start - REPORT_TIMEOUT, end, OUTAGE_KINDS)]
        intervals += [(fault.start, fault.end + RECOVERY_TIMEOUT)
                      for fault in find_blocking_faults(history, operation)
                      if not is_relayed(history, fault)]
        if (gap := measure_longest_gap(start, end, intervals)) > OPERATION_TIMEOUT:
            yield f"no fault explains a delay of {gap:.2f} s: {operation}"


def check_cancellations(history):
    """The processes of a cancelled task or job stop once their nodes are reachable."""
    cancellations = {operation.actor.name: operation for operation in
                     history.select_operations("task-cancel", "job-cancel") if not operation.error}
    for heartbeat in history.select_events("heartbeat"):
        if cancellation := cancellations.get(heartbeat["owner"]):
            intervals = [(fault.start, fault.end + RECOVERY_TIMEOUT) for fault in
                         history.find_faults(-math.inf, heartbeat["time"], OUTAGE_KINDS)]
            if measure_longest_gap(cancellation.end, heartbeat["time"], intervals) > REPORT_TIMEOUT:
                yield f"a process ran on {heartbeat['node']} long after {cancellation}"
                del cancellations[heartbeat["owner"]]

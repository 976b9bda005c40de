"""Compares the reported failures with the injected faults."""

import math

from checkers.reachability import (RECOVERY_TIMEOUT, REPORT_TIMEOUT, find_blocking_faults,
                                   find_fatal_faults, find_recent_faults, separates_any_pair)
from history import SEND_OPERATIONS


def was_peer_unreachable(history, operation, peer):
    return any(fault.separates_nodes(operation.node, peer)
               for fault in find_recent_faults(history, operation))


def was_spawn_disturbed(history, spawn):
    return any(fault.separates_nodes(spawn.node, spawn.arguments["peer"]) for fault in
               history.find_faults(spawn.start - RECOVERY_TIMEOUT, spawn.end + REPORT_TIMEOUT))


def was_killed_in_round(history, operation, node):
    round_start = history.get_round(operation.actor).events[0]["time"]
    return bool(history.find_faults(round_start, operation.end, ["kill"], node))


def was_target_lost(history, operation):
    if "object" in operation.arguments:
        return was_killed_in_round(history, operation, operation.arguments["peer"])
    if "target" not in operation.arguments:
        return False
    target = history.actors.get(operation.arguments["target"])
    return not target or any(fault.start <= operation.end + history.clock_error
                             for fault in find_fatal_faults(history, target))


def reports_earlier_loss(history, operation):
    """The first refused send after an unacknowledged one reports its loss, however late."""
    if operation.name not in SEND_OPERATIONS:
        return False
    operations = operation.actor.operations
    for previous in reversed(operations[:operations.index(operation)]):
        if previous.name in ("send", "try-send"):
            return not previous.error and bool(find_blocking_faults(history, previous))
        if previous.name in SEND_OPERATIONS and previous.outcome != "unknown":
            break
    return False


def is_failure_justified(history, operation):
    if operation.name == "migrate" and operation.outcome == "not-applied" and history.find_faults(
            operation.start, operation.end, ["drain"], operation.arguments["destination"]):
        return True  # A draining node accepts no process.
    if operation.name == "effect-job":  # A fault of its servers ends it, also before the wait.
        round_start = operation.actor.events[0]["time"]
        if any(separates_any_pair(fault, history.executors)
               for fault in history.find_faults(round_start - RECOVERY_TIMEOUT, operation.end)):
            return True
    return (find_blocking_faults(history, operation) or was_target_lost(history, operation)
            or reports_earlier_loss(history, operation))


def check_false_failures(history):
    """A node-down needs a fault that denied the operation one of its nodes, or the quorum."""
    for operation in history.operations:
        if operation.error == "node-down" and not is_failure_justified(history, operation):
            yield f"no fault explains {operation}"
    for operation in history.select_operations("nodes"):
        if not operation.error:
            for node in set(operation.arguments["expected"]) - set(operation.result):
                if not was_peer_unreachable(history, operation, node):
                    yield f"no fault explains the absence of {node} from {operation}"


def check_groups(history):
    """No fault excuses a lookup that returns without a change that had been confirmed."""
    for operation in history.select_operations("group-lookup"):
        if operation.result is False:
            yield f"another node did not see {operation}"


def check_task_availability(history):
    """A client's tasks and its waits for jobs outlast its sleep."""
    for operation in history.select_operations("map", "sum", "job", "dataset-map", "effect-map"):
        sleeps = history.find_faults(-math.inf, operation.end, ["pause"], operation.node)
        if operation.error and not find_blocking_faults(history, operation, ignored_faults=sleeps):
            yield f"work failed although its servers were reachable: {operation}"

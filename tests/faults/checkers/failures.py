"""Compares the reported failures with the injected faults."""

from history import SEND_OPERATIONS

REPORT_TIMEOUT = 5
# How long after the end of a fault a node may still be reported as down.
RECOVERY_TIMEOUT = 5


def find_fatal_faults(history, actor):
    """Returns the kills of the nodes on which `actor` can have been after its last event."""
    nodes = {actor.events[-1]["node"]}
    for migration in history.migrations_by_target.get(actor.name, ()):
        if migration.error or migration.end + history.clock_error >= actor.last_time:
            nodes.add(migration.arguments["destination"])
    return [fault for fault in history.faults
            if fault.kind == "kill" and nodes.intersection(fault.nodes)
            and fault.active_end + history.clock_error >= actor.last_time]


def find_recent_faults(history, operation):
    return history.find_faults(operation.start - RECOVERY_TIMEOUT, operation.end)


def was_peer_unreachable(history, operation, peer):
    return any(fault.separates_nodes(operation.node, peer)
               for fault in find_recent_faults(history, operation))


def was_spawn_disturbed(history, spawn):
    return any(fault.separates_nodes(spawn.node, spawn.arguments["peer"]) for fault in
               history.find_faults(spawn.start - RECOVERY_TIMEOUT, spawn.end + REPORT_TIMEOUT))


def was_killed_in_round(history, operation, node):
    round_start = history.get_round(operation.actor).events[0]["time"]
    return bool(history.find_faults(round_start, operation.end, "kill", node))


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
            return not previous.error and was_path_disturbed(history, previous)
        if previous.name in SEND_OPERATIONS and previous.outcome != "unknown":
            break
    return False


def was_path_disturbed(history, operation):
    peer = operation.arguments.get("peer")
    if peer and not operation.actor.is_mobile:
        return was_peer_unreachable(history, operation, peer)
    return bool(find_recent_faults(history, operation))


def was_refused_by_drain(history, operation):
    return operation.name == "migrate" and operation.outcome == "not-applied" and any(
        fault.kind == "drain" and operation.arguments["destination"] in fault.nodes
        and fault.overlaps_interval(operation.start - history.clock_error,
                                    operation.end + history.clock_error)
        for fault in history.faults)


def is_failure_justified(history, operation):
    if was_refused_by_drain(history, operation):
        return True
    return (was_path_disturbed(history, operation) or was_target_lost(history, operation)
            or reports_earlier_loss(history, operation))


def check_false_failures(history):
    """A node-down needs a fault between the two nodes, or any fault if the nodes are unknown."""
    for operation in history.operations:
        if operation.error == "node-down" and not is_failure_justified(history, operation):
            yield f"no fault explains {operation}"
    for operation in history.select_operations("nodes"):
        if not operation.error:
            for node in set(operation.arguments["expected"]) - set(operation.result):
                if not was_peer_unreachable(history, operation, node):
                    yield f"no fault explains the absence of {node} from {operation}"


def check_groups(history):
    for operation in history.select_operations("group-change"):
        if operation.result is False and not find_recent_faults(history, operation):
            yield f"another node did not see {operation}"


def find_report_deadline(history, operation, fault):
    """Returns the time by which `operation` must have completed because of `fault`, or None."""
    nodes = (operation.node, operation.arguments["peer"])
    if nodes[0] == nodes[1] or not fault.separates_nodes(*nodes):
        return None
    if fault.kind == "partial-partition" and set(nodes) & set(history.client_nodes.values()):
        return None  # Another machine relays a client's traffic.
    own_client = history.client_nodes.get(operation.actor.name.split("/")[0])
    if "object" in operation.arguments and nodes[1] == own_client:
        return None  # It waits for its client: see "A client that sleeps" in docs/guarantees.md.
    deadline = max(operation.start, fault.active_start) + REPORT_TIMEOUT + history.clock_error
    is_permanent = fault.kind == "kill" and operation.start + history.clock_error < fault.start
    if not is_permanent and fault.active_end < deadline:
        return None
    is_observer_stopped = any(history.find_faults(fault.start, deadline, kind, operation.node)
                              for kind in ("pause", "kill"))
    return None if is_observer_stopped else deadline


def measure_report_delays(history):
    """Yields (seconds, operation, fault) for each operation that had to report a fault."""
    for operation in history.operations:
        if (not operation.arguments.get("peer") or operation.actor.is_mobile
                or operation.name == "await-loss"
                or not operation.error and operation.end - operation.start < REPORT_TIMEOUT):
            continue
        # An operation that never returned was still waiting when its node was killed.
        end = min([operation.end, *(fault.start for fault in history.find_faults(
            operation.start, operation.end, "kill", operation.node))])
        for fault in history.find_faults(operation.start, end):
            if deadline := find_report_deadline(history, operation, fault):
                yield end - deadline + REPORT_TIMEOUT, operation, fault


def check_report_delays(history):
    for delay, operation, fault in measure_report_delays(history):
        if delay > REPORT_TIMEOUT:
            yield f"no report for {delay:.2f} s of the {fault.kind} at {fault.start}: {operation}"


def may_lack_quorum(faults):
    """Whether half of the voters were affected at one time, or were still recovering."""
    return any(2 * len({machine for other in faults for machine in other.machines
                        if other.overlaps_interval(fault.start - RECOVERY_TIMEOUT, fault.start)})
               >= fault.voter_count for fault in faults)


def check_task_availability(history):
    """Work without effects fails only if its client is isolated, or every copy is unreachable."""
    for operation in history.select_operations("map", "sum", "job", "dataset-map"):
        if not operation.error:
            continue
        faults = [fault for fault in find_recent_faults(history, operation)
                  if fault.kind != "pause" or operation.node not in fault.nodes]
        if any(operation.node in fault.nodes for fault in faults):
            continue
        if operation.name == "job" and may_lack_quorum(faults):
            continue
        holders = operation.name == "dataset-map" and operation.arguments["holders"]
        if holders and all(any(fault.separates_nodes(operation.node, holder) for fault in faults)
                           for holder in holders):
            continue
        yield f"work without effects failed: {operation}"

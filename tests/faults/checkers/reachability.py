"""The nodes and the quorum that an operation needs, and the faults that deny them."""

import itertools
import math

from history import NODE_FAULT_KINDS, STORAGE_FAULT_KINDS

REPORT_TIMEOUT = 5
# How long after the end of a fault a node may still be reported as down.
RECOVERY_TIMEOUT = 5
OUTAGE_KINDS = NODE_FAULT_KINDS + STORAGE_FAULT_KINDS
JOB_RESULT_OPERATIONS = ("job", "effect-job", "stored-read")
CATALOG_OPERATIONS = (
    *JOB_RESULT_OPERATIONS, "stored-list", "stored-drop", "stored-put", "stored-submit",
    "dataset-put", "dataset-drop", "dataset-nodes", "name-put", "name-read", "job-submit",
    "job-log", "job-cancel", "job-state", "job-resumptions")
SERVICE_REQUEST_OPERATIONS = ("service-call", "service-sends", "service-list")


def find_recent_faults(history, operation, kinds=NODE_FAULT_KINDS):
    return history.find_faults(operation.start - RECOVERY_TIMEOUT, operation.end, kinds)


def find_fatal_faults(history, actor):
    """Returns the kills of the nodes on which `actor` can have been after its last event."""
    return [fault for fault in history.faults
            if fault.kind == "kill" and fault.active_end + history.clock_error >= actor.last_time
            and history.find_possible_nodes(actor, math.inf, fault.active_end) & {*fault.nodes}]


def find_needed_nodes(history, operation):
    """Returns the caller's nodes, its peer, and every node that can forward to its target."""
    arguments = operation.arguments
    nodes = history.find_possible_nodes(operation.actor, operation.start - RECOVERY_TIMEOUT,
                                        operation.end)
    nodes.update(filter(None, map(arguments.get, ("peer", "destination", "observer"))))
    if target := history.actors.get(arguments.get("target")):
        nodes |= history.find_possible_nodes(target, -math.inf, operation.end)
    return nodes


def separates_any_pair(fault, nodes):
    return any(itertools.starmap(fault.separates_nodes, itertools.product(nodes, repeat=2)))


def are_all_unreachable(faults, node, peers):
    return bool(peers) and all(any(fault.separates_nodes(node, peer) for fault in faults)
                               for peer in peers)


def denies_quorum(history, faults, node, combine_nodes=any):
    """Whether `faults` together deny `node` half of the voters.

    A machine counts if `any` of its nodes is unavailable, or with `all`, if each is.
    """
    def is_unavailable(peer):
        return any(peer in fault.nodes if fault.kind in STORAGE_FAULT_KINDS
                   else fault.separates_nodes(node, peer) for fault in faults)

    machine_count = len(history.machines)
    voter_count = 5 if machine_count >= 5 else 3 if machine_count >= 3 else 1
    return 2 * sum(combine_nodes(map(is_unavailable, nodes))
                   for nodes in history.machines.values()) > voter_count


def find_quorum_faults(history, faults, node):
    """Returns those of `faults` during which `node` may have lacked the quorum.

    A voter that is being replaced or has restarted votes again only with a quorum of the others, or
    with all of them. So an outage lasts until the end of a fault that began during the recovery
    from a kill or a disk fault, or during which a killed machine has restarted.
    """
    server_faults = [fault for fault in history.faults
                     if fault.kind in OUTAGE_KINDS and history.servers.issuperset(fault.nodes)]
    restart_faults = [fault for fault in server_faults if fault.kind in ("kill", "disk")]

    def lacks_quorum_at(time, candidates):
        return denies_quorum(history, [fault for fault in candidates
                                       if fault.overlaps_interval(time - RECOVERY_TIMEOUT, time)],
                             node)

    return [fault for fault in faults
            if lacks_quorum_at(fault.start, faults + restart_faults)
            or any(lacks_quorum_at(other.end, server_faults) for other in server_faults
                   if other.kind == "kill" and fault.start < other.end < fault.end)]


def find_member_nodes(history, lookup):
    """Returns the nodes of the processes that had joined the group of `lookup` by its end."""
    group_round = history.get_round(lookup.actor)
    members = {join.actor for join in history.select_operations("group-join")
               if join.start <= lookup.end + history.clock_error
               and history.get_round(join.actor) is group_round}
    return {node for member in members
            for node in history.find_possible_nodes(member, -math.inf, lookup.end)}


def find_group_faults(history, operation, faults):
    """A join needs the catalog. A lookup needs it on the observer, and every node with members."""
    if operation.name == "group-join":
        return find_quorum_faults(history, faults, operation.node)
    if operation.name != "group-lookup":
        return []
    observer = operation.arguments["observer"]
    hosts = find_member_nodes(history, operation)
    return find_quorum_faults(history, faults, observer) + [
        fault for fault in faults if fault.kind in NODE_FAULT_KINDS
        and any(fault.separates_nodes(observer, host) for host in hosts)]


def find_service_faults(history, operation, faults):
    """Every operation needs the quorum. A list also needs a connection to each owner."""
    quorum_faults = find_quorum_faults(history, faults, operation.node)
    return [fault for fault in faults if fault in quorum_faults
            or operation.name == "service-list" and fault.kind == "partial-partition"]


def find_blocking_faults(history, operation, ignored_faults=()):
    """Returns the recent faults that made a node or the quorum unreachable for `operation`."""
    faults = [fault for fault in find_recent_faults(history, operation, OUTAGE_KINDS)
              if fault not in ignored_faults]
    if operation.name in CATALOG_OPERATIONS:
        return find_quorum_faults(history, faults, operation.node)
    if operation.name in (*SERVICE_REQUEST_OPERATIONS, "service-change"):
        return find_service_faults(history, operation, faults)
    group_faults = find_group_faults(history, operation, faults)
    faults = [fault for fault in faults if fault.kind in NODE_FAULT_KINDS]
    if operation.name in ("map", "sum", "async", "nodes", "dataset-map"):
        holders = operation.name == "dataset-map" and operation.arguments.get("holders")
        candidates = holders or history.servers
        return faults if are_all_unreachable(faults, operation.node, candidates) else []
    nodes = find_needed_nodes(history, operation)
    if operation.name == "effect-map":  # Any server can take part.
        nodes |= history.executors
    return group_faults + [fault for fault in faults
                           if separates_any_pair(fault, nodes) and fault not in group_faults]

"""Each key of a service is a linearizable log, in which a sender's requests are in order."""

import dataclasses

from checkers.objects import check_log
from checkers.reachability import OUTAGE_KINDS, RECOVERY_TIMEOUT, SERVICE_REQUEST_OPERATIONS
from history import group_by

# How long the owner of a key must have been unreachable when a request fails.
OUTAGE_TIMEOUT = 30


def list_log_steps(operation):
    """Returns (name, key, value, result) for each append and read that `operation` consists of."""
    arguments = operation.arguments
    if operation.name == "service-sends":
        return [("log-append", key, value, True) for key, value in arguments["requests"]]
    if operation.name == "service-list":
        logs = dict(operation.result or ())
        return [("log-read", key, None, logs.get(key, []))
                for key in range(arguments["key-count"]) if not operation.error]
    steps = []
    if arguments["value"] and operation.outcome != "not-applied":
        steps.append(("log-append", arguments["key"], arguments["value"], True))
    if not operation.error:
        steps.append(("log-read", arguments["key"], None, operation.result))
    return steps


def group_steps_by_key(history):
    steps = [
        dataclasses.replace(operation, name=name, result=result, arguments={
            "object": (operation.arguments["service"], key), "value": value,
            "index": (operation.arguments["index"], step_index)})
        for operation in history.select_operations(*SERVICE_REQUEST_OPERATIONS)
        for step_index, (name, key, value, result) in enumerate(list_log_steps(operation))]
    return group_by(steps, lambda step: step.arguments["object"]).values()


def check_service_logs(history):
    """The order of a sender also holds for the requests that have failed."""
    for steps in group_steps_by_key(history):
        yield from check_log(history, steps)
        appends = {step.arguments["value"]: step for step in steps if step.name == "log-append"}
        log = max((step.result for step in steps if step.name == "log-read"), key=len, default=[])
        applied = group_by(filter(None, map(appends.get, log)), lambda append: append.actor)
        for sequence in applied.values():
            for previous, append in zip(sequence, sequence[1:]):
                if append.arguments["index"] < previous.arguments["index"]:
                    yield f"{append} was applied after the same sender's later {previous}"


def check_service_replies(history):
    for call in history.select_operations("service-call"):
        if call.arguments["value"] and not call.error and (
                call.result[-1:] != [call.arguments["value"]]):
            yield f"the reply of another request: {call}"


def check_service_availability(history):
    for operation in history.select_operations(*SERVICE_REQUEST_OPERATIONS):
        outage_start = operation.end - OUTAGE_TIMEOUT
        if operation.error == "node-down" and not history.find_faults(
                outage_start - RECOVERY_TIMEOUT, outage_start + RECOVERY_TIMEOUT, OUTAGE_KINDS):
            yield f"failed before an outage had lasted {OUTAGE_TIMEOUT} s: {operation}"

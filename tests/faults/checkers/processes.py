"""One runner per process, no lost process, one report per monitor, and progress."""

from checkers.failures import was_spawn_disturbed
from checkers.reachability import find_fatal_faults


def check_single_runner(history):
    """Two copies of a process would record different events under one index."""
    for actor in history.actors.values():
        for expected_index, event in enumerate(actor.events):
            if event["index"] != expected_index:
                cause = "two runners" if event["index"] < expected_index else "a missing event"
                yield f"{cause}: expected the index {expected_index} in {event}"
                break


def check_lost_processes(history):
    """A process starts unless its spawn met a fault, and ends unless its node is killed."""
    for actor in history.actors.values():
        if not actor.has_ended and not find_fatal_faults(history, actor):
            yield f"lost or blocked forever after {actor.events[-1]}"
    reasons = {event["child"]: event["reason"] for event in history.select_events("child-down")}
    for spawn in history.select_operations("spawn"):
        child = spawn.arguments["child"]
        if spawn.error or child in history.actors:
            continue
        reason = reasons.get(child)
        is_reported = reason == "node-down" or reason is None and not spawn.actor.has_ended
        if not is_reported or not was_spawn_disturbed(history, spawn):
            yield f"the process never started, and its monitor reported {reason}: {spawn}"


def check_drains(history):
    """The stop of a drained node kills no process that is older than the drain."""
    for actor in history.actors.values():
        kills = [] if actor.has_ended else find_fatal_faults(history, actor)
        if kills and all(
                kill.name == "drain-and-stop" and any(
                    actor.events[0]["time"] < drain.start for drain in
                    history.find_faults(kill.start - 1, kill.start, ["drain"], kill.nodes[0]))
                for kill in kills):
            yield f"lost with a drained node after {actor.events[-1]}"


def check_refused_migrations(history):
    for operation in history.select_operations("refused-migrate"):
        if operation.result == "moved":
            yield f"a node that cannot hold the process accepted it: {operation}"


def check_exit_reports(history):
    for event in history.select_events("extra-report"):
        yield f"a second report for one monitor or link: {event}"
    for operation in history.operations:
        is_exit_report = operation.name in ("monitor", "link") and not operation.error
        target = history.actors.get(operation.arguments.get("target"))
        if is_exit_report and (operation.result != "normal" or not target):
            yield f"wrong exit reason: {operation}"
        elif target and (is_exit_report or operation.error == "no-process"):
            if not target.has_ended or operation.end + history.clock_error < target.last_time:
                yield f"reported an exit that had not happened: {operation}"


def may_raise_dataset_error(history, operation):
    """With --concurrency above 1, a round reads datasets that another round may drop meanwhile."""
    if operation.name != "stored-read":
        return operation.name.startswith("name-")
    return any(drop.arguments["key"] == operation.arguments["key"] and drop.start < operation.end
               and drop.outcome != "not-applied"
               for drop in history.select_operations("stored-drop"))


def check_unexpected_errors(history):
    for event in history.select_events("crash"):
        yield f"uncaught error: {event}"
    for operation in history.operations:
        if operation.error in ("unexpected", "limit") or (
                operation.error == "dataset" and not may_raise_dataset_error(history, operation)):
            yield f"undocumented error: {operation}"


def check_progress(history):
    """Every operation succeeds in the final rounds, which start after the faults have stopped."""
    operations = [operation for actor in history.actors.values()
                  if history.get_round(actor).events[0].get("final")
                  for operation in actor.operations]
    if not operations:
        yield "the history has no final round"
    for operation in operations:
        if operation.error not in (None, "no-process", "dataset"):
            yield f"failed after the faults had stopped: {operation}"

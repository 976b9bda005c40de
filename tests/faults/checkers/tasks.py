"""Answers, effects and console output of tasks and jobs, and write-once dataset names."""

import math
from collections import Counter

from history import group_by

ANSWER_OPERATIONS = ("map", "sum", "effect-map", "job", "effect-job", "dataset-map")


def select_successes(history, *names):
    return [operation for operation in history.select_operations(*names) if not operation.error]


def check_answers(history):
    for operation in select_successes(history, *ANSWER_OPERATIONS):
        if operation.result != [pow(number, 2, 1009) for number in operation.arguments["inputs"]]:
            yield f"wrong answer: {operation}"


def check_effects(history):
    counts = Counter((event["owner"], event["input"]) for event in history.select_events("effect"))
    for effect, count in counts.items():
        if count > 1:
            yield f"the effect {effect} was applied {count} times"
    for operation in select_successes(history, "effect-map", "effect-job"):
        for number in operation.arguments["inputs"]:
            if not counts[operation.actor.name, number]:
                yield f"the effect for {number} is missing: {operation}"
    for operation in history.select_operations("effect-map"):
        if operation.outcome == "not-applied" and any(
                counts[operation.actor.name, number] for number in operation.arguments["inputs"]):
            yield f"has an effect although reported as not applied: {operation}"


def check_cancelled_jobs(history):
    for operation in select_successes(history, "job-state"):
        if operation.result == "running":
            yield f"a job was running after job-cancel! had returned: {operation}"


def get_expected_lines(operation):
    return [f"{operation.actor.name} {number} {suffix}"
            for number in operation.arguments["inputs"] for suffix in ("before", "after")]


def check_console_output(history):
    counts = Counter(line for line in history.console_lines if line != "ready")
    for line, count in counts.items():
        if count > 1:
            yield f"the line {line!r} was printed {count} times"
    for operation in select_successes(history, "map"):
        for line in get_expected_lines(operation):
            if not counts[line]:
                yield f"the line {line!r} was not printed: {operation}"
    for operation in select_successes(history, "job-log"):
        actual = Counter(operation.result.splitlines())
        expected = Counter(get_expected_lines(operation))
        if actual != expected:
            yield (f"the job log lacks {list(expected - actual)} and has the extra lines "
                   f"{list(actual - expected)}: {operation}")


def check_dataset_names(history):
    """A name has one value, and is never reported as unknown after a put has returned."""
    operations = history.select_operations("name-put", "name-read")
    for name, group in group_by(operations, lambda operation: operation.arguments["name"]).items():
        successes = [operation for operation in group if not operation.error]
        examples = {operation.result: str(operation) for operation in successes}
        if len(examples) > 1:
            yield f"the name {name} had several values: {list(examples.values())}"
        bind_time = min((operation.end for operation in successes), default=math.inf)
        for operation in group:
            if (operation.name == "name-read" and operation.error == "dataset"
                    and bind_time + history.clock_error < operation.start):
                yield f"a bound name was rejected: {operation}"

"""Linearizability of counters, append-only logs and registers.

Unique values identify the write that each read saw, so no search is needed. A write that raised
with the outcome `unknown`, or never completed, may take effect at any time after its start.
"""

import bisect
import itertools
import math

from history import group_by

INITIAL_VALUE = 0


def group_by_object(history, *names):
    """Omits the operations that certainly had no effect, a failed compare-and-swap among them."""
    operations = [operation for operation in history.select_operations(*names)
                  if operation.outcome != "not-applied" and operation.result is not False
                  and not (operation.error and operation.name.endswith("-read"))]
    return group_by(operations, lambda operation: operation.arguments["object"]).values()


def get_latest_effect_time(history, operation):
    return math.inf if operation.error else operation.end + history.clock_error


def check_positions(history, positions):
    """Checks that `positions`, which maps operations to numbers, agrees with real time."""
    latest = None  # Of the operations at lower positions, the one that started last.
    for _, group in itertools.groupby(sorted(positions, key=positions.get), positions.get):
        operations = list(group)
        for operation in operations:
            if latest and get_latest_effect_time(history, operation) < latest.start:
                yield f"{operation} is ordered after the later {latest}"
        latest = max(filter(None, [latest, *operations]), key=lambda operation: operation.start)
    # The order within one actor does not depend on the clock error.
    completed = [operation for operation in positions if not operation.error]
    for operations in group_by(completed, lambda operation: operation.actor).values():
        operations.sort(key=lambda operation: operation.arguments["index"])
        for previous, operation in zip(operations, operations[1:]):
            if positions[operation] < positions[previous]:
                yield f"{operation} is ordered before the same actor's {previous}"


def check_counters(history):
    for operations in group_by_object(history, "counter-add", "counter-read"):
        additions = [operation for operation in operations if operation.name == "counter-add"]
        start_times = sorted(addition.start for addition in additions)
        completed = [operation for operation in operations if not operation.error]
        for count, group in group_by(additions, lambda addition: addition.result).items():
            if count is not None and len(group) > 1:
                yield f"two additions returned the same count: {group[0]} and {group[1]}"
        for operation in completed:
            limit = bisect.bisect(start_times, get_latest_effect_time(history, operation))
            if operation.result > limit:
                yield f"only {limit} additions can precede {operation}"
        yield from check_positions(history, {
            operation: operation.result + (0.5 if operation.name == "counter-read" else 0)
            for operation in completed})


def check_doubled_additions(history):
    for operation in history.select_operations("digit-add", "digit-read"):
        if operation.result:
            yield f"the additions with these values were applied twice: {operation}"


def check_log(history, operations):
    reads = [operation for operation in operations if operation.name == "log-read"]
    appends = {operation.arguments["value"]: operation for operation in operations
               if operation.name == "log-append"}
    entries = max((read.result for read in reads), key=len, default=[])
    positions = {read: len(read.result) - 0.5 for read in reads}
    for read in reads:
        if read.result != entries[:len(read.result)]:
            yield f"not a prefix of the longest read: {read}"
    for index, value in enumerate(entries):
        if append := appends.pop(value, None):
            positions[append] = index
        else:
            yield (f"{operations[0].arguments['object']} contains {value} twice, or although "
                   "it was not applied")
    positions.update({append: len(entries) for append in appends.values() if not append.error})
    yield from check_positions(history, positions)


def check_logs(history):
    for operations in group_by_object(history, "log-append", "log-read"):
        yield from check_log(history, operations)


def check_zones(zones):
    """The test of Gibbons and Korach. A zone is (first end, last start, description).

    It summarizes a write and its reads. Two zones conflict if each must precede the other.
    """
    zones.sort(key=lambda zone: zone[0])
    first_ends = [zone[0] for zone in zones]
    latest_zones = list(itertools.accumulate(
        zones, lambda latest, zone: max(latest, zone, key=lambda entry: entry[1])))
    for index, (first_end, last_start, description) in enumerate(zones):
        predecessor_count = min(index, bisect.bisect_left(first_ends, last_start))
        if predecessor_count and first_end < (other := latest_zones[predecessor_count - 1])[1]:
            yield f"stale read: no order exists for the values of {description} and {other[2]}"


def check_registers(history):
    for operations in group_by_object(history, "register-write", "register-swap", "register-read"):
        writes = {operation.arguments["value"]: operation for operation in operations
                  if operation.name != "register-read"}
        reads_by_value = group_by((operation for operation in operations
                                   if operation.name != "register-write" and not operation.error),
                                  lambda read: read.result)
        zones = []
        for value in {*writes, *reads_by_value}:
            reads, write = reads_by_value[value], writes.get(value)
            group = [write, *reads] if write else reads
            first_end = min(get_latest_effect_time(history, operation) for operation in group)
            last = max(group, key=lambda operation: operation.start)
            if value == INITIAL_VALUE:
                first_end = -math.inf
            elif not write or first_end < write.start:
                yield f"read a value that had not been written: {reads[0]}"
            if sum(read.name == "register-swap" for read in reads) > 1:
                yield f"two swaps replaced the value of {reads[0]}"
            zones.append((first_end, last.start, last))
        yield from check_zones(zones)


def check_conflicts(history):
    """Each conflict of a store needs a write by another actor since this actor's last read."""
    for operations in group_by_object(history, "register-write", "register-swap", "register-read"):
        writes = [operation for operation in operations if operation.name != "register-read"]
        read_times = {}
        for operation in sorted(operations, key=lambda operation: operation.start):
            if operation.name == "register-write" and operation.result:
                read_time = read_times.get(operation.actor, operation.start)
                write_count = sum(write.actor is not operation.actor
                                  and write.start <= get_latest_effect_time(history, operation)
                                  and get_latest_effect_time(history, write) >= read_time
                                  for write in writes)
                if operation.result > write_count:
                    yield f"only {write_count} writes can conflict with {operation}"
            if operation.name == "register-read":
                read_times[operation.actor] = operation.start
            else:  # A swap reads too, and so does a store after a conflict.
                read_times.setdefault(operation.actor, operation.start)

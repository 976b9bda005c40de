"""Each checker of tests/faults accepts a valid history, and rejects it after one change."""

import pytest

import check
from checkers import deadlines, failures, messages, objects, processes, services, storage, tasks
from history import Fault, History

UNKNOWN = {"error": "node-down", "outcome": "unknown"}
NOT_APPLIED = {"error": "node-down", "outcome": "not-applied"}
MACHINES = {"m0": ["b"], "m1": ["c"], "m2": ["d"]}
CASES = []


def make_event(event_type, time, **fields):
    return [{"type": event_type, "time": time, **fields}]


def make_operation(name, start, end, completion=True, **arguments):
    fields = completion if isinstance(completion, dict) else {"result": completion}
    return (make_event("invoke", start, operation=name, **arguments)
            + make_event("complete", end, **fields))


def make_actor(name, *steps, node="a", end_time=100, **start_fields):
    events = sum(steps, make_event("start", 0, **start_fields))
    events += make_event("end", end_time) if end_time else []
    return [{"actor": f"c/w/0/{name}".rstrip("/"), "index": index, "node": node, **event}
            for index, event in enumerate(events)]


def make_fault(*arguments, **fields):
    """A fault in a cluster of the servers b, c and d. The node a is a client."""
    return Fault(*arguments, **{"machines": MACHINES, **fields})


def add_cases(checker, valid, *invalid):
    """Registers a function that builds a history from the parameter `valid` or from `invalid`."""
    def register_builder(build_history):
        CASES.extend(pytest.param(checker, build_history, valid, parameter,
                                  id=f"{build_history.__name__}-{index}")
                     for index, parameter in enumerate(invalid))
        return build_history
    return register_builder


def make_send(sequence, completion=True, method="send"):
    return make_operation(method, sequence + 1, sequence + 1.1, completion, sequence=sequence,
                          fingerprint=7, target="c/w/0/receiver", peer="b")


def make_stream(sends, received_sequences, **receipt_fields):
    fields = {"sender": "c/w/0/sender", "fingerprint": 7, "empty_time": 0, **receipt_fields}
    receipts = [make_event("receive", 10, sequence=sequence, **fields)
                for sequence in received_sequences]
    return History(make_actor("sender", *sends) + make_actor(
        "receiver", *receipts, make_event("close", 50, empty_time=50), node="b"))


@add_cases(messages.check_order, [0, 1, 2], [0, 2, 1], [0, 1, 1, 2])
@add_cases(messages.check_failed_sends, [0, 1, 2], [0, 1, 2, 3])
@add_cases(messages.check_gaps, [0, 1], [0, 2], [1, 2])
def build_receipts(sequences):
    return make_stream(map(make_send, range(3)), sequences)


@add_cases(messages.check_failed_sends, (UNKNOWN, "send/ack"), (NOT_APPLIED, "send/ack"),
           (UNKNOWN, "send"), (False, "try-send"))
def build_delivered_failure(arguments):
    return make_stream([make_send(0, *arguments)], [0])


@add_cases(messages.check_gaps, 2, 1, 4)
def build_reported_gap(failed_sequence):
    return make_stream([make_send(sequence, UNKNOWN if sequence == failed_sequence else True)
                        for sequence in range(5)], [0, 3])


@add_cases(messages.check_silent_losses, UNKNOWN, True)
def build_lost_last_message(completion):
    return make_stream([make_send(0), make_operation("await-loss", 2, 8, completion)], [])


@add_cases(messages.check_silent_losses, 1.5, 0.5)
def build_killed_receiver(kill_time):
    return History(make_actor("sender", make_send(0), make_operation("await-loss", 2, 8))
                   + make_actor("receiver", node="b", end_time=None),
                   [Fault("kill", kill_time, 9, ["b"])])


@add_cases(messages.check_acknowledgements, ([0], 1), ([], 1), ([0], 2))
def build_acknowledgement(arguments):
    return make_stream([make_send(0, method="send/ack")], arguments[0], empty_time=arguments[1])


@add_cases(messages.check_acknowledgements, 0, 1)
def build_reply(result):
    return make_stream([make_send(0, result, "call")], [0])


@add_cases(messages.check_equality, 7, 8)
def build_fingerprint(fingerprint):
    return make_stream([make_send(0)], [0], fingerprint=fingerprint)


def make_object_history(*rows):
    """A row is (operation, start, end, completion, written value), and has its own actor."""
    return History([event for index, (*arguments, value) in enumerate(rows) for event in
                    make_actor(index, make_operation(*arguments, value=value, object="x"))])


@add_cases(objects.check_counters, (1, 2, 2), (1, 1, 2), (2, 1, 2), (1, 2, 1), (1, 2, 3))
@add_cases(objects.check_counters, (UNKNOWN, 1, 2), (NOT_APPLIED, 1, 2))
def build_counter(results):
    return make_object_history(("counter-add", 1, 2, results[0], 0),
                               ("counter-add", 3, 4, results[1], 0),
                               ("counter-read", 5, 6, results[2], 0))


@add_cases(objects.check_doubled_additions, [], [1])
def build_digit_counter(result):
    return make_object_history(("digit-add", 1, 2, [], 1), ("digit-add", 1, 2, UNKNOWN, 2),
                               ("digit-read", 3, 4, result, 0))


@add_cases(objects.check_counters, 1, 0)
def build_read_of_own_write_with_clock_error(result):
    return History(make_actor("worker", make_operation("counter-add", 1, 2, 1, object="x"),
                              make_operation("counter-read", 3, 4, result, object="x")),
                   clock_error=10)


@add_cases(objects.check_logs, (True, [1, 2]), (True, [2, 1]), (True, [1]), (True, [2]),
           (True, [1, 2, 2]), (True, [1, 2, 3]))
@add_cases(objects.check_logs, (UNKNOWN, [2, 1]), (NOT_APPLIED, [2, 1]), (False, [1, 2]))
def build_log(arguments):
    return make_object_history(("log-append", 1, 2, arguments[0], 1), ("log-append", 3, 4, True, 2),
                               ("log-read", 5, 6, arguments[1], 0))


@add_cases(objects.check_logs, [1], [2])
def build_concurrent_log_reads(result):
    return make_object_history(("log-append", 1, 9, True, 1), ("log-append", 1, 9, True, 2),
                               ("log-read", 1, 9, result, 0), ("log-read", 1, 9, [1, 2], 0))


def make_service_call(start, value, completion):
    return make_operation("service-call", start, start + 1, completion, service="s", key=0,
                          value=value)


@add_cases(services.check_service_logs, (True, [1, 2, 3]), (True, [2, 1, 3]), (True, [1, 3]),
           (True, [1, 2, 2, 3]), (True, [3, 1, 2]))
@add_cases(services.check_service_logs, (UNKNOWN, [2, 3]), (UNKNOWN, [2, 1, 3]),
           (UNKNOWN, [3, 2]))
def build_service_sends(arguments):
    completion, log = arguments
    return History(make_actor(
        "", make_operation("service-sends", 1, 2, completion, service="s",
                           requests=[[0, 1], [0, 2]]), make_service_call(3, 3, log)))


@add_cases(services.check_service_logs, ([1], [[0, [1]]]), ([1], []), (NOT_APPLIED, [[0, [1]]]))
def build_service_list(arguments):
    return History(make_actor("writer", make_service_call(1, 1, arguments[0])) + make_actor(
        "reader", make_operation("service-list", 3, 4, arguments[1], service="s",
                                 **{"key-count": 2})))


@add_cases(services.check_service_replies, [1, 2], [2, 1], [])
def build_service_reply(reply):
    return History(make_actor("", make_service_call(1, 2, reply)))


@add_cases(services.check_service_availability, 20, 40)
def build_failed_service_call(outage_start):
    return History(make_actor("", make_service_call(50, 1, UNKNOWN)),
                   [make_fault("pause", outage_start, 60, ["b", "c"])])


@add_cases(objects.check_registers, (1, 2), (2, 1), (0, 2), (1, 3), (1, 4))
def build_register(results):
    return make_object_history(
        ("register-write", 1, 2, True, 1), ("register-write", 3, 4, UNKNOWN, 2),
        ("register-read", 5, 6, results[0], 0), ("register-read", 7, 8, results[1], 0),
        ("register-write", 9, 10, True, 3))


@add_cases(objects.check_conflicts, (3, 1), (3, 2), (1, 1), (9, 1))
def build_conflicting_store(arguments):
    other_start, conflict_count = arguments
    read = make_operation("register-read", 2, 2.5, 0, object="o")
    store = make_operation("register-write", 5, 6, conflict_count, object="o")
    swap = make_operation("register-swap", other_start, other_start + 0.5, 0, object="o")
    return History(make_actor("first", read, store) + make_actor("second", swap))


@add_cases(objects.check_registers, 1, 0)
def build_concurrent_swaps(result):
    return make_object_history(("register-swap", 1, 2, 0, 1), ("register-swap", 1, 2, result, 2))


@add_cases(processes.check_single_runner, {}, {"node": "b"}, {"index": 3})
def build_repeated_event(changes):
    events = make_actor("process")
    return History([*events, {**events[-1], **changes}])


@add_cases(processes.check_lost_processes, ("kill", "a"), ("kill", "b"), ("pause", "a"))
def build_unfinished_process(fault):
    return History(make_actor("process", end_time=None), [Fault(fault[0], 1, 2, [fault[1]])])


@add_cases(processes.check_lost_processes, ("b", 1), ("c", 1), ("b", 0))
def build_lost_spawn(arguments):
    paused_node, report_count = arguments
    spawn = make_operation("spawn", 1, 1, child="c/w/0/child", peer="b")
    report = make_event("child-down", 5, child="c/w/0/child", reason="node-down")
    return History(make_actor("", spawn, report * report_count),
                   [Fault("pause", 0, 9, [paused_node])])


@add_cases(processes.check_lost_processes, "node-down", "no-process", "normal")
def build_report_of_lost_spawn(reason):
    spawn = make_operation("spawn", 1, 1, child="c/w/0/child", peer="b")
    report = make_event("child-down", 5, child="c/w/0/child", reason=reason)
    return History(make_actor("", spawn, report), [Fault("pause", 0, 9, ["b"])])


@add_cases(processes.check_exit_reports, (6, "normal"), (4, "normal"), (4, "no-process"),
           (6, "killed"))
def build_exit_report(report):
    return History(make_actor("watcher", make_operation("monitor", 1, *report, target="c/w/0/t"))
                   + make_actor("t", end_time=5))


@add_cases(processes.check_exit_reports, [], make_event("extra-report", 1))
@add_cases(processes.check_unexpected_errors, make_operation("map", 1, 2, UNKNOWN),
           make_operation("map", 1, 2, {"error": "unexpected"}), make_event("crash", 1),
           make_operation("dataset-map", 1, 2, {"error": "dataset"}))
@add_cases(processes.check_progress, make_operation("map", 1, 2),
           make_operation("map", 1, 2, UNKNOWN), [])
@add_cases(failures.check_false_failures, make_operation("nodes", 1, 2, ["b"], expected=["b"]),
           make_operation("nodes", 1, 2, [], expected=["b"]), make_operation("map", 1, 2, UNKNOWN))
@add_cases(tasks.check_answers, make_operation("job", 1, 2, [4, 15], inputs=[2, 32]),
           make_operation("job", 1, 2, [15, 4], inputs=[2, 32]))
@add_cases(processes.check_refused_migrations, make_operation("refused-migrate", 1, 2, "refused"),
           make_operation("refused-migrate", 1, 2, "moved"))
@add_cases(tasks.check_cancelled_jobs, make_operation("job-state", 1, 2, "cancelled"),
           make_operation("job-state", 1, 2, "running"))
def build_final_round(events):
    return History(make_actor("", events, final=True))


def make_failed_monitor(end, *faults):
    return History(make_actor("", make_operation("monitor", 20, end, "node-down", peer="b")),
                   faults)


@add_cases(failures.check_false_failures, Fault("partial-partition", 21, 30, ["b"], ["a"]),
           Fault("partial-partition", 21, 30, ["b"], ["c"]), Fault("masked", 21, 30, ["b"]),
           Fault("pause", 1, 9, ["b"]), Fault("kill", 26, 30, ["b"]), Fault("drain", 21, 30, ["b"]))
def build_node_down(fault):
    return make_failed_monitor(25, fault)


@add_cases(failures.check_false_failures, [20], [20, 21])
def build_late_loss_reports(sequences):
    reports = [make_send(sequence, UNKNOWN) for sequence in sequences]
    return History(make_actor("sender", make_send(0), *reports) + make_actor("receiver", node="b"),
                   [Fault("pause", 0.5, 5, ["b"])])


@add_cases(deadlines.check_report_delays, (25.9, "pause", 30), (26.1, "pause", 30))
@add_cases(deadlines.check_report_delays, (40, "pause", 22), (40, "kill", 22))
def build_late_report(arguments):
    end, kind, fault_end = arguments
    return make_failed_monitor(end, Fault(kind, 21, fault_end, ["b"]))


@add_cases(deadlines.check_report_delays, ("c", "drain"), ("b", "drain"), ("b", "masked"))
def build_kill_after_a_drain(arguments):
    last_node, kind = arguments
    target = make_actor("target", make_event("receive", 9.5), node="b")
    target[-2]["node"] = target[-1]["node"] = last_node
    watcher = make_actor("", make_operation("spawn", 0, 1, child="c/w/0/target", peer="b"),
                         make_operation("monitor", 2, 100, target="c/w/0/target", peer="b"))
    return History(target + watcher, [Fault(kind, 5, 9, ["b"]), Fault("kill", 10, 11, ["b"])])


@add_cases(failures.check_task_availability, ("map", "partition", ["a"]),
           ("map", "pause", ["a"]), ("map", "pause", ["b", "c"]))
@add_cases(failures.check_task_availability, ("dataset-map", "pause", ["b", "c"]),
           ("dataset-map", "pause", ["b"]))
def build_failed_map(arguments):
    name, fault_kind, nodes = arguments
    return History(make_actor("", make_operation(name, 1, 5, UNKNOWN, holders=["b", "c"])),
                   [make_fault(fault_kind, 1, 9, nodes)])


@add_cases(tasks.check_effects, UNKNOWN, NOT_APPLIED)
def build_effect_of_failed_map(completion):
    return History(make_actor("", make_operation("effect-map", 1, 2, completion, inputs=[2]),
                              make_event("effect", 3, owner="c/w/0", input=2)))


@add_cases(tasks.check_effects, 1, 0, 2)
def build_effects(count):
    return History(make_actor("", make_operation("effect-map", 1, 2, [4], inputs=[2]),
                              make_event("effect", 3, owner="c/w/0", input=2) * count))


LINES = ["c/w/0 2 before", "c/w/0 2 after"]


@add_cases(tasks.check_console_output, LINES, LINES[:1], LINES * 2)
def build_console(lines):
    return History(make_actor("", make_operation("map", 1, 2, [4], inputs=[2])), [], lines)


@add_cases(tasks.check_console_output, LINES, LINES[:1], LINES * 2)
def build_job_log(lines):
    return History(make_actor("", make_operation("job-log", 1, 2, "\n".join(lines), inputs=[2])))


@add_cases(tasks.check_dataset_names, ("name-read", 1), ("name-read", 2), ("name-put", 2),
           ("name-read", {"error": "dataset"}))
def build_dataset_name(arguments):
    steps = [make_operation("name-put", 1, 2, 1), make_operation(arguments[0], 3, 4, arguments[1])]
    return History([{**event, "name": "prices"} for event in make_actor("", *steps)])


@add_cases(storage.check_stored_values, 1, 2, "corrupt")
def build_stored_value(result):
    return History(make_actor("", make_operation("stored-put", 1, 2, 1, key="k"),
                              make_operation("stored-read", 3, 4, result, key="k")))


@add_cases(storage.check_durability, (1, UNKNOWN, [["k"]]), (1, NOT_APPLIED, [[]]),
           (1, True, [["k"]]), (NOT_APPLIED, NOT_APPLIED, [["k"]]), (1, UNKNOWN, UNKNOWN))
def build_durability(completions):
    put, drop, listing = completions
    return History(make_actor("", make_operation("stored-put", 1, 2, put, key="k"),
                              make_operation("stored-drop", 3, 4, drop, key="k"),
                              make_operation("stored-list", 5, 6, listing)))


@add_cases(storage.check_durability, [["k"]], [[]])
def build_listing_before_drop(listing):
    return History(make_actor("", make_operation("stored-put", 1, 2, 1, key="k"),
                              make_operation("stored-list", 3, 4, listing),
                              make_operation("stored-drop", 5, 6, True, key="k")))


@add_cases(processes.check_unexpected_errors, ("k", 3, True),
           ("other", 3, True), ("k", 5, True), ("k", 3, NOT_APPLIED))
def build_read_of_dropped_dataset(drop):
    key, start, completion = drop
    return History(make_actor("reader", make_operation("stored-read", 2, 4, {"error": "dataset"},
                                                       key="k"))
                   + make_actor("writer", make_operation("stored-drop", start, 6, completion,
                                                         key=key)))


@add_cases(deadlines.check_catalog_delays, ("stored-put", 5.5),
           ("stored-list", 6.5), ("stored-put", 6.5), ("job-submit", 6.5))
def build_failed_catalog_operation(arguments):
    name, end_time = arguments
    return History(make_actor("", make_operation(name, 1, end_time, NOT_APPLIED)))


@add_cases(failures.check_task_availability, ("c", 3), ("b", 3), ("c", 5))
def build_job_that_failed_in_two_faults(arguments):
    second_node, machine_count = arguments
    machines = {node: [node] for node in "bcdef"[:machine_count]}
    return History(make_actor("", make_operation("job", 1, 2, UNKNOWN)),
                   [Fault("pause", 1, 9, [node], machines=machines) for node in ("b", second_node)])


SPLIT = make_fault("partial-partition", 1, 30, ["b"], ["c", "d"])
CLIENT_IN_MINORITY = make_fault("partition", 1, 30, ["a", "b"], ["c", "d"])
CATALOG_OUTAGE = make_fault("catalog", 1, 30, ["b", "c"])


@add_cases(failures.check_false_failures, ("stored-put", CATALOG_OUTAGE), ("stored-put", SPLIT),
           ("stored-put", make_fault("disk", 1, 30, ["b"])), ("dataset-map", CATALOG_OUTAGE),
           ("stored-read", make_fault("kill", 1, 30, ["b"])))
@add_cases(failures.check_false_failures, ("job-submit", CLIENT_IN_MINORITY),
           ("map", CLIENT_IN_MINORITY))
@add_cases(failures.check_task_availability, ("effect-map", SPLIT),
           ("effect-map", make_fault("pause", 1, 30, ["a"])))
def build_failure_in_fault(arguments):
    return History(make_actor("", make_operation(arguments[0], 2, 3, UNKNOWN)), [arguments[1]])


@add_cases(failures.check_false_failures, ("disk", 1, 9), ("disk", 1, 4), ("pause", 12, 14),
           ("pause", 1, 9), ("pause", 1, 11), ("catalog", 1, 9))
@add_cases(failures.check_false_failures, ("kill", 12, 14), ("kill", 1, 4), ("kill", 31, 32))
def build_failure_long_after_second_fault(fault):
    return History(make_actor("", make_operation("stored-put", 25, 26, UNKNOWN)),
                   [make_fault("kill", 10, 30, ["b"]), make_fault(*fault, ["c"])])


@add_cases(deadlines.check_catalog_delays, (6.9, CATALOG_OUTAGE), (31, CATALOG_OUTAGE),
           (7.1, CLIENT_IN_MINORITY))
@add_cases(deadlines.check_durations, (44, CATALOG_OUTAGE), (46, CATALOG_OUTAGE), (22, SPLIT))
def build_slow_read(arguments):
    return History(make_actor("", make_operation("name-read", 2, arguments[0])), [arguments[1]])


@add_cases(deadlines.check_durations, [9], [12], [])
def build_read_that_never_returned(kill_times):
    return History(make_actor("", make_event("invoke", 1, operation="name-read"), end_time=None),
                   [make_fault("kill", time, 50, ["a"]) for time in kill_times])


@add_cases(failures.check_false_failures, ("c", 25), ("d", 25))
@add_cases(deadlines.check_report_delays, ("c", 25), ("c", 27))
def build_monitor_of_migrated_process(arguments):
    paused_node, end = arguments
    target = make_actor("t", make_event("receive", 5), node="c")
    target[0]["node"] = "b"
    monitor = make_operation("monitor", 20, end, "node-down", target="c/w/0/t", peer=False)
    return History(target + make_actor("", monitor), [make_fault("pause", 21, 30, [paused_node])])


@add_cases(deadlines.check_report_delays, 28, 30)
def build_report_to_paused_watcher(end):
    return make_failed_monitor(end, Fault("kill", 21, 22, ["b"]), Fault("pause", 23, 24, ["a"]))


@add_cases(failures.check_groups, (True, ["b"]), (False, []), (False, ["c"]), (False, ["b"]))
def build_stale_group(arguments):
    result, paused_nodes = arguments
    return History(make_actor("", make_operation("group-lookup", 2, 3, result, observer="b")),
                   [make_fault("pause", 1, 9, [node]) for node in paused_nodes])


@add_cases(failures.check_false_failures, (["laptop"], "laptop", 0), (["laptop"], "a", 0))
@add_cases(failures.check_false_failures, (["c"], "c", 0), (["c"], "d", 0), (["c"], "c", 10))
@add_cases(failures.check_false_failures, (["c", "d"], "a", 0), (["c"], "a", 0))
def build_failed_group_lookup(arguments):
    paused_nodes, member_node, join_time = arguments
    join = make_operation("group-join", join_time, join_time + 0.1)
    return History(make_actor("", make_operation("group-lookup", 2, 5, UNKNOWN, observer="b"))
                   + make_actor("member0", join, node=member_node),
                   [make_fault("pause", 1, 9, paused_nodes)])


@add_cases(failures.check_false_failures, ("group-join", ["c", "d"]), ("group-join", ["c"]),
           ("group-leave", ["c", "d"]))
def build_failed_group_change(arguments):
    name, paused_nodes = arguments
    return History(make_actor("", make_operation(name, 2, 5, UNKNOWN)),
                   [make_fault("pause", 1, 9, paused_nodes)])


@add_cases(failures.check_false_failures, ("group-join", ["c", "d"]), ("group-join", ["c"]),
           ("group-leave", ["c", "d"]))
@add_cases(failures.check_false_failures, ("group-lookup", ["c", "d"]), ("group-lookup", ["c"]))
def build_group_call_without_catalog(arguments):
    name, nodes = arguments
    return History(make_actor("", make_operation(name, 2, 5, NOT_APPLIED, observer="b")),
                   [make_fault("catalog", 1, 9, nodes)])


# The root actor, which makes the node a the client of the other actors.
CLIENT_EVENTS = [{**event, "actor": "c"} for event in make_actor("")]


@add_cases(deadlines.check_catalog_delays, ("catalog", 1, 20, 54), ("catalog", 1, 20, 56),
           ("catalog", 1, 5, 47), ("pause", 1, 20, 47), ("catalog", 19.5, 20, 47))
def build_slow_read_after_wake(arguments):
    fault_kind, sleep_time, wake_time, end = arguments
    return History(CLIENT_EVENTS + make_actor("", make_operation("name-read", 41, end)),
                   [make_fault("pause", sleep_time, wake_time, ["a"]),
                    make_fault(fault_kind, 40, 90, ["b", "d"])])


@add_cases(deadlines.check_report_delays, (306, 400), (308, 400))
@add_cases(deadlines.check_durations, (44, 30), (46, 30))
def build_wait_for_cell_of_own_client(arguments):
    end_time, heal_time = arguments
    read = make_operation("counter-read", 2, end_time, 0, object="x", peer="a")
    return History(CLIENT_EVENTS + make_actor("", read, node="b", end_time=500),
                   [Fault("partition", 1, heal_time, ["a"], ["b"])])


@add_cases(deadlines.check_report_delays, ("call", 6.9), ("call", 7.1))
@add_cases(deadlines.check_durations, ("monitor", 15), ("monitor", 17))
def build_pair_partition_of_client(arguments):
    name, end_time = arguments
    operation = make_operation(name, 2, end_time, "normal", target="c/w/0/t", peer="b")
    return History(
        CLIENT_EVENTS + make_actor("", operation) + make_actor("t", node="b", end_time=3),
        [Fault("partial-partition", 1, 30, ["a"], ["b"])])


@add_cases(messages.check_silent_losses, (UNKNOWN, 9, 1), (True, 9, 1), (True, 9, 0))
@add_cases(messages.check_silent_losses, (True, 3, 1), (True, 7, 1))
def build_loss_to_closing_or_unstarted_receiver(arguments):
    completion, heal_time, receiver_count = arguments
    receiver = make_actor("receiver", make_event("close", 2, empty_time=2), node="b", end_time=2)
    sender = make_actor("sender", make_send(0), make_operation("await-loss", 2, 8, completion))
    return History(sender + receiver * receiver_count,
                   [Fault("partition", 0.5, heal_time, ["a"], ["b"])])


@add_cases(messages.check_silent_losses, ("b", 13), ("b", 15), ("d", 13))
def build_loss_to_own_client(arguments):
    partitioned_node, close_time = arguments
    send = make_operation("send", 1, 1.1, sequence=0, target="c/w/0/receiver", peer="a")
    return History(
        CLIENT_EVENTS + make_actor("sender", send, make_operation("await-loss", 2, 8), node="b")
        + make_actor("receiver", make_event("close", close_time, empty_time=close_time)),
        [Fault("partition", 0.5, 9, ["a"], [partitioned_node])])


@add_cases(processes.check_drains, -1, 1)
def build_process_on_stopped_node(drain_time):
    return History(make_actor("", node="b", end_time=None),
                   [make_fault("drain", drain_time, 7, ["b"]),
                    make_fault("kill", 7, 8, ["b"], name="drain-and-stop")])


@add_cases(failures.check_false_failures, ("b", NOT_APPLIED), ("c", NOT_APPLIED), ("b", UNKNOWN))
def build_migration_in_drain(arguments):
    migration = make_operation("migrate", 2, 3, arguments[1], target="c/w/0", destination="b")
    return History(make_actor("", migration), [make_fault("drain", 1, 9, [arguments[0]])])


@add_cases(failures.check_false_failures, 2.5, 1.5)
def build_migration_after_undrain(undrain_time):
    migration = make_operation("migrate", 2, 3, NOT_APPLIED, target="c/w/0", destination="b")
    return History(make_actor("", migration), [make_fault("drain", 1, undrain_time, ["b"])])


@add_cases(deadlines.check_cancellations, 6, 8)
def build_heartbeat(time):
    return History(make_actor("", make_operation("task-cancel", 1, 2),
                              make_event("heartbeat", time, owner="c/w/0")))


@add_cases(deadlines.check_report_delays, 24, 40)
def build_monitor_that_never_returned(kill_time):
    invocation = make_event("invoke", 1, operation="monitor", peer="b")
    return History(make_actor("", invocation, end_time=None),
                   [Fault("kill", 21, 22, ["b"]), Fault("kill", kill_time, 50, ["a"])])


@pytest.mark.parametrize("checker, build_history, valid, invalid", CASES)
def test_checker_rejects_only_the_invalid_history(checker, build_history, valid, invalid):
    assert list(checker(build_history(valid))) == []
    assert list(checker(build_history(invalid))) != []


def test_every_checker_has_a_case():
    assert {case.values[0] for case in CASES} == {*check.SAFETY_CHECKERS, *check.TIMING_CHECKERS}

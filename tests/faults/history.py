"""The recorded history of a run: actors, their operations, the faults and the console output."""

import bisect
import json
import math
from collections import defaultdict
from dataclasses import dataclass, field

FAULT_FILE_NAME = "faults.jsonl"
SEND_OPERATIONS = ("send", "try-send", "send/ack", "call")
WATCH_OPERATIONS = ("monitor", "link", "monitor-node")
NODE_FAULT_KINDS = ("kill", "pause", "partition", "partial-partition")
STORAGE_FAULT_KINDS = ("catalog", "disk")


@dataclass
class Fault:
    """One line of faults.jsonl. Times are Unix times.

    `kind` is kill, pause, partition, partial-partition (other paths remain), catalog or disk (only
    that part of the machines of `nodes` fails), masked (it must have no visible effect), or drain
    (it may only move processes). A partition separates `nodes` from `peers`. The fault was possibly
    in effect from `start` to `end`, and certainly from `active_start` to `active_end`. `machines`
    maps the label of every machine of the cluster to its nodes.
    """

    kind: str
    start: float
    end: float
    nodes: list
    peers: list | None = None
    active_start: float | None = None
    active_end: float | None = None
    name: str = ""
    machines: dict = field(default_factory=dict)

    def __post_init__(self):
        self.active_start = self.active_start or self.start
        self.active_end = self.active_end or self.end

    def overlaps_interval(self, start, end):
        return self.start <= end and start <= self.end

    def separates_nodes(self, node, peer):
        if self.peers is None:
            return node in self.nodes or peer in self.nodes
        return (node in self.nodes and peer in self.peers
                or peer in self.nodes and node in self.peers)


@dataclass(slots=True, eq=False)
class Operation:
    """An invocation and its completion. Without one, `end` is infinite and `error` "incomplete"."""

    actor: "Actor"
    name: str
    node: str
    start: float
    arguments: dict
    end: float = math.inf
    result: object = None
    error: str | None = "incomplete"
    outcome: str | None = None
    message: str = ""

    def set_completion(self, event):
        self.end, self.result, self.error = event["time"], event.get("result"), event.get("error")
        self.outcome, self.message = event.get("outcome"), event.get("message", "")
        if self.name == "try-send" and self.result is False:
            self.error = "node-down"
        elif self.name in WATCH_OPERATIONS and self.result in ("node-down", "no-process"):
            self.error = self.result

    def __str__(self):
        arguments = {key: value for key, value in self.arguments.items()
                     if key not in ("actor", "node", "time", "type", "operation")}
        completion = f"{self.error} {self.outcome} {self.message}" if self.error else self.result
        return (f"{self.name} by {self.actor.name} on {self.node} at {self.start:.3f} for "
                f"{self.end - self.start:.3f} s {str(arguments):.200} -> {str(completion):.300}")


@dataclass(eq=False)
class Actor:
    """A recording process. Its name is CLIENT/WORKLOAD/ROUND/ROLE, or a prefix of that."""

    name: str
    events: list
    operations: list = field(default_factory=list)

    @property
    def has_ended(self):
        return self.events[-1]["type"] in ("end", "effect", "heartbeat")

    @property
    def last_time(self):
        return self.events[-1]["time"]

    def select_events(self, event_type):
        return [event for event in self.events if event["type"] == event_type]


def group_by(items, get_key):
    groups = defaultdict(list)
    for item in items:
        groups[get_key(item)].append(item)
    return groups


def build_actor(name, events):
    events.sort(key=lambda event: event["index"])
    actor = Actor(name, [event for event, previous in zip(events, [None, *events])
                         if event != previous])
    for event in actor.events:
        if event["type"] == "invoke":
            actor.operations.append(
                Operation(actor, event["operation"], event["node"], event["time"], event))
        elif event["type"] == "complete" and actor.operations:
            actor.operations[-1].set_completion(event)
    return actor


class History:
    """`clock_error` bounds the difference between the clocks of two machines, in seconds."""

    def __init__(self, events, faults=(), console_lines=(), clock_error=0.0):
        self.console_lines = console_lines
        self.clock_error = clock_error
        self.actors = {name: build_actor(name, group)
                       for name, group in group_by(events, lambda event: event["actor"]).items()}
        self.operations = [operation for actor in self.actors.values()
                           for operation in actor.operations]
        self._operations_by_name = group_by(self.operations, lambda operation: operation.name)
        self.migrations_by_target = group_by(self.select_operations("migrate"),
                                             lambda operation: operation.arguments["target"])
        # A fault names a client by its root actor, because its node name is generated.
        self.client_nodes = {name: actor.events[0]["node"]
                             for name, actor in self.actors.items() if "/" not in name}
        self.faults = list(faults)
        for fault in self.faults:
            for side in filter(None, (fault.nodes, fault.peers)):
                side[:] = [self.client_nodes.get(name, name) for name in side]
        self.machines = {label: nodes for fault in self.faults
                         for label, nodes in fault.machines.items()}
        self.servers = {node for nodes in self.machines.values() for node in nodes}
        self.executors = self.servers.union(*(fault.nodes for fault in self.faults
                                              if fault.name == "lose-pool"))
        self.spawns_by_child = {spawn.arguments["child"]: spawn
                                for spawn in self.select_operations("spawn")}

    def select_operations(self, *names):
        return [operation for name in names for operation in self._operations_by_name[name]]

    def select_events(self, event_type):
        return [event for actor in self.actors.values()
                for event in actor.select_events(event_type)]

    def get_round(self, actor):
        return self.actors.get("/".join(actor.name.split("/")[:3]), actor)

    def get_own_client(self, actor):
        return self.client_nodes.get(actor.name.split("/")[0])

    def find_faults(self, start, end, kinds=NODE_FAULT_KINDS, node=None):
        """Returns the faults of `kinds` in an interval, optionally only those on `node`."""
        return [fault for fault in self.faults
                if fault.overlaps_interval(start - self.clock_error, end + self.clock_error)
                and fault.kind in kinds and (node is None or node in fault.nodes)]

    def find_possible_nodes(self, actor, start, end):
        """Returns every node on which `actor` can have been between the times `start` and `end`."""
        def find_index(time):
            return bisect.bisect(actor.events, time, key=lambda event: event["time"])

        start, end = start - self.clock_error, end + self.clock_error
        first_index = max(0, find_index(start) - 1)
        events = actor.events[first_index:max(first_index + 1, find_index(end))]
        nodes, known_time = {event["node"] for event in events}, events[0]["time"]
        nodes.update(migration.arguments["destination"]
                     for migration in self.migrations_by_target.get(actor.name, ())
                     if migration.start <= end and migration.outcome != "not-applied"
                     and (migration.error or migration.end + self.clock_error >= known_time))
        if first_index == 0 and actor.name in self.spawns_by_child:
            nodes.add(self.spawns_by_child[actor.name].arguments["peer"])
        drains = self.find_faults(known_time, end, ["drain"])
        return nodes | self.servers if any(nodes & {*drain.nodes} for drain in drains) else nodes


def read_json_lines(path):
    """Omits a last line that SIGKILL truncated."""
    with path.open() as file:
        return [json.loads(line) for line in file if line.endswith("\n")]


def read_history(directory, clock_error=0.0):
    """Reads the files in `directory` and its subdirectories."""
    return History(
        [event for path in directory.rglob("*.events") for event in read_json_lines(path)],
        [Fault(**fields) for path in directory.rglob(FAULT_FILE_NAME)
         for fields in read_json_lines(path)],
        [line for path in directory.rglob("*.console") for line in path.read_text().splitlines()],
        clock_error)

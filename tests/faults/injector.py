"""Injects a seeded sequence of faults, and records each as a history.Fault."""

import dataclasses
import itertools
import json
import random
import signal
import sys
import time
from contextlib import closing, contextmanager
from pathlib import Path

from history import FAULT_FILE_NAME, Fault

sys.path.append(str(Path(__file__).resolve().parents[2] / "tools/testbed"))
from testbed import send_signal  # noqa: E402

# Below, near and above the 3.5 s after which a channel fails.
OUTAGE_DURATION_RANGES = ((0.2, 2.5), (2.5, 4.5), (5.5, 8), (5.5, 8))
SHORT_DURATION_RANGE = (0.1, 1)
DRAIN_TIMEOUT = 3
POOL_LIFETIME_RANGE = (1, 5)
# After a disk fault, a supervisor retries the start of its etcd once a second.
ETCD_START_TIMEOUT = 5


def list_node_names(machines):
    return [name for machine in machines for name in machine.node_names]


def list_router_pids(machine):
    pids = machine.get_pids()
    return [pids["router"]] if "router" in pids else []


@contextmanager
def pause_processes(pids, node_names):
    send_signal(pids, signal.SIGSTOP)
    try:
        yield node_names, None
    finally:
        send_signal(pids, signal.SIGCONT)


def pause_etcd_members(machines):
    deadline = time.monotonic() + ETCD_START_TIMEOUT
    while not (pids := [pid for machine in machines for pid in machine.list_etcd_pids()]):
        assert time.monotonic() < deadline, f"no etcd runs on {list_node_names(machines)}"
        time.sleep(0.05)
    return pause_processes(pids, list_node_names(machines))


class FaultInjector:
    """Each fault is a context manager that yields the `nodes` and `peers` of its Fault.

    Concurrent injectors need disjoint `targets`, a slice of the machines and of the clients. With
    `has_long_outages`, every outage lasts until it must have been reported.
    """

    def __init__(self, cluster, client_processes, targets, directory, seed, has_long_outages):
        self._has_long_outages = has_long_outages
        self._machines = cluster.machines[targets]
        self._client_names = list(client_processes)[targets]
        self._cluster = cluster
        self._client_processes = client_processes
        self._path = directory / FAULT_FILE_NAME
        self._random = random.Random(seed)
        self._nodes_by_host = {machine.name: machine.node_names for machine in cluster.machines}
        self._nodes_by_host.update({name: [name] for name in client_processes})

    def _draw_machine(self):
        return self._random.choice(self._machines)

    def _draw_node(self):
        machine = self._draw_machine()
        return machine, self._random.choice(machine.node_names)

    @contextmanager
    def kill_node(self):
        machine, name = self._draw_node()
        send_signal([machine.get_pids()[name]], signal.SIGKILL)
        yield [name], None
        machine.restart_node(name)

    @contextmanager
    def restart_node(self):
        machine, name = self._draw_node()
        machine.restart_node(name)
        yield [name], None

    @contextmanager
    def kill_machine(self):
        machine = self._draw_machine()
        send_signal(machine.get_pids().values(), signal.SIGKILL)
        yield machine.node_names, None
        machine.close()
        self._cluster.start_machine(machine)

    @contextmanager
    def lose_pool(self):
        """An ephemeral machine joins, works, and vanishes silently. Only that is the Fault."""
        with closing(self._cluster.start_pool(self._draw_machine())) as pool:
            time.sleep(self._random.uniform(*POOL_LIFETIME_RANGE))
            pids = pool.get_pids()
            self._start_time = time.time()
            send_signal(pids.values(), signal.SIGSTOP)
            try:
                yield [name for name in pids if name != "router"], None
            finally:
                send_signal(pids.values(), signal.SIGKILL)

    def pause_node(self):
        machine, name = self._draw_node()
        return pause_processes([machine.get_pids()[name]], [name])

    def pause_machine(self):
        machine = self._draw_machine()
        return pause_processes(machine.get_pids().values(), machine.node_names)

    def pause_client(self):
        name = self._random.choice(self._client_names)
        return pause_processes([self._client_processes[name].pid], [name])

    @contextmanager
    def sleep_client(self):
        """Pauses a client and drops its packets. The network returns after the client wakes."""
        name = self._random.choice(self._client_names)
        with self._isolate_hosts([name]):
            with pause_processes([self._client_processes[name].pid], [name]) as sides:
                yield sides
            time.sleep(self._random.uniform(*SHORT_DURATION_RANGE))

    @contextmanager
    def kill_router(self):
        machine = self._draw_machine()
        machine.expected_router_start_count += 1
        send_signal(list_router_pids(machine), signal.SIGKILL)
        yield [], None

    def pause_router(self):
        return pause_processes(list_router_pids(self._draw_machine()), [])

    def pause_etcd(self):
        return pause_etcd_members([self._draw_machine()])

    def pause_catalog(self):
        return pause_etcd_members(self._cluster.machines)

    @contextmanager
    def _cut_power(self, machines):
        pids = [pid for machine in machines
                for pid in (*machine.list_etcd_pids(), *machine.get_pids().values())]
        for machine in machines:  # No sync may be confirmed after the copy.
            machine.disk.select_fault = lambda operation, inode: "hang"
        roots = [machine.disk.copy_durable_state(self._random.random() < 0.5)
                 for machine in machines]
        send_signal(pids, signal.SIGKILL)
        for machine in machines:
            machine.disk.clear_faults()
        yield list_node_names(machines), None
        for machine, root in zip(machines, roots):
            machine.close()
            machine.disk.mount_root(root)
        for machine in self._random.sample(machines, len(machines)):
            self._cluster.start_machine(machine)

    def cut_machine_power(self):
        return self._cut_power([self._draw_machine()])

    def cut_cluster_power(self):
        return self._cut_power(self._cluster.machines)

    @contextmanager
    def fail_disk(self, fault="error"):
        machine = self._draw_machine()
        machine.disk.select_fault = lambda operation, inode: (
            fault if operation in ("read", "write", "sync") else None)
        try:
            yield machine.node_names, None
        finally:
            machine.disk.clear_faults()

    def hang_disk(self):
        return self.fail_disk("hang")

    @contextmanager
    def drain_node(self):
        """The processes move. The drain does not finish, since the history files stay open."""
        machine, name = self._draw_node()
        self._cluster.run_admin_command(machine, "drain", name, f"--timeout={DRAIN_TIMEOUT}")
        yield [name], None
        self._cluster.run_admin_command(machine, "undrain", name).check_returncode()

    @contextmanager
    def stop_drained_node(self):
        """Records the drain as a Fault of its own. It ends at the instant when the stop begins."""
        machine, name = self._draw_node()
        self._cluster.run_admin_command(machine, "drain", name, f"--timeout={DRAIN_TIMEOUT}")
        active_start = time.time()
        time.sleep(DRAIN_TIMEOUT)
        kill_time = time.time()
        self._record_fault("drain", "drain-node", [name], None, active_start, kill_time, kill_time)
        self._start_time = kill_time
        send_signal([machine.get_pids()[name]], signal.SIGKILL)
        yield [name], None
        machine.restart_node(name)

    @contextmanager
    def reset_connections(self):
        self._cluster.network.reset_connections(self._random.choice(list(self._nodes_by_host)))
        yield [], None

    @contextmanager
    def _partition_hosts(self, hosts, other_hosts, is_one_way):
        directions = [list(itertools.product(hosts, other_hosts)),
                      list(itertools.product(other_hosts, hosts))]
        pairs = self._random.choice(directions) if is_one_way else sum(directions, [])
        with self._cluster.network.drop_packets(pairs):
            yield tuple([node for host in side for node in self._nodes_by_host[host]]
                        for side in (hosts, other_hosts))

    def _isolate_hosts(self, hosts, is_one_way=False):
        other_hosts = [host for host in self._nodes_by_host if host not in hosts]
        return self._partition_hosts(hosts, other_hosts, is_one_way)

    def isolate_client(self):
        return self._isolate_hosts([self._random.choice(self._client_names)])

    def partition_machine(self, is_one_way=False):
        """Separates one machine, and a quarter of the clients, from the other hosts."""
        hosts = [self._draw_machine().name,
                 *(name for name in self._client_processes if self._random.random() < 0.25)]
        return self._isolate_hosts(hosts, is_one_way)

    def split_servers(self):
        """Separates one machine from the others, while the clients reach all of them."""
        host = self._draw_machine().name
        other_hosts = [machine.name for machine in self._cluster.machines if machine.name != host]
        return self._partition_hosts([host], other_hosts, False)

    def partition_one_way(self):
        return self.partition_machine(is_one_way=True)

    def partition_pair(self):
        host = self._draw_machine().name
        other_host = self._random.choice([name for name in self._nodes_by_host if name != host])
        return self._partition_hosts([host], [other_host], self._random.random() < 0.5)

    def inject_fault(self, name):
        kind, start_fault, duration_ranges = FAULT_TYPES[name]
        duration = self._random.uniform(*self._random.choice(
            duration_ranges[-1:] if self._has_long_outages else duration_ranges))
        self._start_time = time.time()
        with start_fault(self) as (nodes, peers):
            active_start = time.time()
            time.sleep(duration)
            active_end = time.time()
        self._record_fault(kind, name, nodes, peers, active_start, active_end, time.time())

    def _record_fault(self, kind, name, nodes, peers, active_start, active_end, end_time):
        machines = {machine.name: machine.node_names for machine in self._cluster.machines}
        fault = Fault(kind, self._start_time, end_time, nodes, peers, active_start, active_end,
                      name, machines)
        with self._path.open("a") as file:
            print(json.dumps(dataclasses.asdict(fault)), file=file)

    def find_crashed_nodes(self):
        return [name for machine in self._machines
                for name in set(machine.node_names) - set(machine.get_pids())]

    def inject_faults(self, names, duration, mean_gap):
        """Injects every fault in `names` in random order, repeatedly, for `duration` seconds, or
        longer until each has occurred."""
        deadline = time.monotonic() + duration
        pending_names = []
        fault_count = 0
        while time.monotonic() < deadline or fault_count < len(names):
            fault_count += 1
            time.sleep(self._random.uniform(0, 2 * mean_gap))
            if self.find_crashed_nodes():
                return
            pending_names = pending_names or self._random.sample(names, len(names))
            self.inject_fault(pending_names.pop())


# Maps each name to the kind of its Fault, its context manager and its ranges of duration.
PROCESS_FAULT_TYPES = {
    "kill-node": ("kill", FaultInjector.kill_node, OUTAGE_DURATION_RANGES),
    "kill-machine": ("kill", FaultInjector.kill_machine, OUTAGE_DURATION_RANGES),
    "restart-node": ("kill", FaultInjector.restart_node, [SHORT_DURATION_RANGE]),
    "lose-pool": ("kill", FaultInjector.lose_pool, OUTAGE_DURATION_RANGES),
    "pause-node": ("pause", FaultInjector.pause_node, OUTAGE_DURATION_RANGES),
    "pause-machine": ("pause", FaultInjector.pause_machine, OUTAGE_DURATION_RANGES),
    "pause-client": ("pause", FaultInjector.pause_client, OUTAGE_DURATION_RANGES),
    "kill-router": ("masked", FaultInjector.kill_router, [SHORT_DURATION_RANGE]),
    "pause-router": ("masked", FaultInjector.pause_router, OUTAGE_DURATION_RANGES),
    "pause-etcd": ("catalog", FaultInjector.pause_etcd, OUTAGE_DURATION_RANGES),
    "pause-catalog": ("catalog", FaultInjector.pause_catalog, OUTAGE_DURATION_RANGES),
    "drain-node": ("drain", FaultInjector.drain_node, [SHORT_DURATION_RANGE]),
    "drain-and-stop": ("kill", FaultInjector.stop_drained_node, [SHORT_DURATION_RANGE]),
}
NETWORK_FAULT_TYPES = {
    "reset": ("masked", FaultInjector.reset_connections, [SHORT_DURATION_RANGE]),
    "partition": ("partition", FaultInjector.partition_machine, OUTAGE_DURATION_RANGES),
    "partition-one-way": ("partition", FaultInjector.partition_one_way, OUTAGE_DURATION_RANGES),
    "partition-pair": ("partial-partition", FaultInjector.partition_pair, OUTAGE_DURATION_RANGES),
    "split-servers": ("partial-partition", FaultInjector.split_servers, OUTAGE_DURATION_RANGES),
    "isolate-client": ("partition", FaultInjector.isolate_client, OUTAGE_DURATION_RANGES),
    "sleep-client": ("pause", FaultInjector.sleep_client, OUTAGE_DURATION_RANGES),
}
DISK_FAULT_TYPES = {
    "power-loss": ("kill", FaultInjector.cut_machine_power, OUTAGE_DURATION_RANGES),
    "power-loss-all": ("kill", FaultInjector.cut_cluster_power, OUTAGE_DURATION_RANGES),
    "fail-disk": ("disk", FaultInjector.fail_disk, OUTAGE_DURATION_RANGES),
    "hang-disk": ("disk", FaultInjector.hang_disk, OUTAGE_DURATION_RANGES),
}
FAULT_TYPES = PROCESS_FAULT_TYPES | NETWORK_FAULT_TYPES | DISK_FAULT_TYPES
# These affect or need every machine, so they cannot overlap the faults of another injector.
EXCLUSIVE_FAULT_NAMES = ("pause-catalog", "power-loss-all", "lose-pool")

"""Samples the CPU, scheduler, network and disk counters of this machine into a CSV file."""

import csv
import os
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
ROLES = ("node", "router", "client", "etcd")
TCP_COUNTERS = ("InSegs", "OutSegs", "RetransSegs")
COLUMNS = ("time", "core_count", *CPU_STATES, *(f"{role}_{kind}" for role in ROLES
                                                for kind in ("cpu", "wait")),
           *TCP_COUNTERS, "received_bytes", "sent_bytes", "disk_seconds")


def read_cpu_seconds() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    return {state: int(count) / os.sysconf("SC_CLK_TCK") for state, count in zip(CPU_STATES, ticks)}


def read_network_counters() -> dict[str, float]:
    """Bytes are those of IP, which counts a packet once even if a tunnel carries it."""
    lines = [line.split() for name in ("snmp", "netstat")
             for line in Path("/proc/net", name).read_text().splitlines()]
    counters = {names[0] + name: float(value) for names, values in zip(lines[::2], lines[1::2])
                for name, value in zip(names[1:], values[1:])}
    return {**{name: counters[f"Tcp:{name}"] for name in TCP_COUNTERS},
            "received_bytes": counters["IpExt:InOctets"], "sent_bytes": counters["IpExt:OutOctets"]}


def read_disk_seconds() -> float:
    """Returns the time for which each physical disk has had a request in progress, summed."""
    return sum(int((device.parent / "stat").read_text().split()[9]) / 1000
               for device in Path("/sys/block").glob("*/device"))


def get_process_role(process_directory: Path) -> str | None:
    executable, *arguments = (process_directory / "cmdline").read_bytes().split(b"\0")
    if executable.endswith(b"alate-etcd"):
        return "etcd"
    if not executable.endswith(b"alate"):
        return None
    if arguments[:2] == [b"cluster", b"router"]:
        return "router"
    return "client" if arguments[:1] == [b"repl"] else "node"


class SchedulerCounters:
    """By role, the seconds for which Alate's threads have run and have waited for a core."""

    def __init__(self) -> None:
        self.totals: Counter[str] = Counter()
        self.previous_nanoseconds: dict[str, list[int]] = {}

    def add_thread(self, role: str, thread_directory: Path) -> None:
        nanoseconds = list(map(int, (thread_directory / "schedstat").read_text().split()))
        previous = self.previous_nanoseconds.get(thread_directory.name, [0, 0])
        for kind, count, previous_count in zip(("cpu", "wait"), nanoseconds, previous):
            self.totals[f"{role}_{kind}"] += max(count - previous_count, 0)
        self.previous_nanoseconds[thread_directory.name] = nanoseconds

    def read_seconds(self) -> dict[str, float]:
        for process_directory in Path("/proc").glob("[0-9]*"):
            try:
                if role := get_process_role(process_directory):
                    for thread_directory in (process_directory / "task").iterdir():
                        self.add_thread(role, thread_directory)
            except (FileNotFoundError, ProcessLookupError):
                continue  # The process or one of its threads has exited.
        return {name: count / 1e9 for name, count in self.totals.items()}


def record_counters(path: Path, interval: float, is_running: Callable[[], bool]) -> None:
    """Writes a row of cumulative counters every `interval` seconds while `is_running` is true."""
    scheduler = SchedulerCounters()
    with path.open("w", buffering=1) as file:
        writer = csv.DictWriter(file, COLUMNS, restval=0)
        writer.writeheader()
        while is_running():
            row = {"time": time.time(), "core_count": os.cpu_count() or 1, **read_cpu_seconds(),
                   **scheduler.read_seconds(), **read_network_counters(),
                   "disk_seconds": read_disk_seconds()}
            writer.writerow({name: round(value, 2) for name, value in row.items()})
            time.sleep(interval)


def read_rates(path: Path, start_time: float, end_time: float) -> dict[str, float] | None:
    """Returns `core_count` and the other counters' increase per second between two Unix times.

    Returns None if `path` has fewer than two rows in that interval.
    """
    with path.open() as file:
        rows = [{name: float(value) for name, value in row.items()} for row in csv.DictReader(file)
                if start_time <= float(row["time"]) <= end_time]
    if len(rows) < 2:
        return None
    first, last = rows[0], rows[-1]
    return {**{name: (last[name] - first[name]) / (last["time"] - first["time"]) for name in first},
            "core_count": first["core_count"]}

"""The networks between simulated hosts."""

import itertools
import subprocess
import sys
from contextlib import contextmanager
from pathlib import Path

UNSHARE_COMMAND = ["unshare", "--user", "--map-root-user", "--net"]
# iproute2 is in sbin, which is not in an unprivileged user's PATH.
SHELL_COMMAND = ["env", "PATH=/usr/sbin:/usr/bin:/sbin:/bin", "sh", "-ec"]
LOSSY_DEVICE_PATH = str(Path(__file__).with_name("lossy_device.py"))


def are_namespaces_available():
    command = [*UNSHARE_COMMAND, *SHELL_COMMAND, "ip link add type veth; ip rule add blackhole"]
    return subprocess.run(command, capture_output=True).returncode == 0


class LoopbackNetwork:
    """All hosts share the loopback interface. It has no faults."""

    def add_host(self, name):
        """Returns the IP address of the new host, and a command prefix that runs on it."""
        return "127.0.0.1", []

    def close(self):
        pass


class NamespaceNetwork:
    """One network namespace per host, and one that forwards or drops the packets between them.

    It needs no privilege, and has no route to any other network.
    """

    def __init__(self):
        self._holders = []
        self._addresses = {}
        self._prefixes = {}
        self._rule_priorities = itertools.count(1)
        self._gateway_prefix = self._create_namespace(UNSHARE_COMMAND)
        self._run_script(self._gateway_prefix, "echo 1 > /proc/sys/net/ipv4/ip_forward")

    def _create_namespace(self, command):
        holder = subprocess.Popen([*command, "sh", "-c", "echo; exec cat"],
                                  stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self._holders.append(holder)
        if not holder.stdout.readline():
            raise RuntimeError(f"{command} could not create a network namespace")
        return ["nsenter", f"--target={holder.pid}", "--user", "--net", "--preserve-credentials"]

    @staticmethod
    def _run_script(prefix, script):
        return subprocess.check_output([*prefix, *SHELL_COMMAND, script], text=True)

    def _get_index(self, name):
        return list(self._addresses).index(name)

    def add_host(self, name):
        """Returns the IP address of the new host, and a command prefix that runs on it."""
        index = len(self._addresses)
        address, gateway = f"10.0.{index}.2", f"10.0.{index}.1"
        prefix = self._create_namespace([*self._gateway_prefix, "unshare", "--net"])
        self._run_script(self._gateway_prefix, f"""
            ip link add host{index} type veth peer name uplink netns {self._holders[-1].pid}
            ip address add {gateway}/24 dev host{index}
            ip link set host{index} up""")
        self._run_script(prefix, f"""
            ip link set lo up
            ip address add {address}/24 dev uplink
            ip link set uplink up
            ip route add default via {gateway}""")
        self._addresses[name], self._prefixes[name] = address, prefix
        return address, prefix

    @contextmanager
    def drop_packets(self, host_pairs, protocol=None):
        """Silently drops the packets of each (source, destination) in `host_pairs`, or only those
        of `protocol`, which is "tcp" or "udp"."""
        selector = f"ipproto {protocol}" if protocol else ""
        priority = next(self._rule_priorities)
        script = "\n".join(
            f"ip rule $action priority {priority} from {self._addresses[source]} "
            f"to {self._addresses[destination]} {selector} blackhole"
            for source, destination in host_pairs)
        self._run_script(self._gateway_prefix, f"action=add\n{script}")
        yield
        self._run_script(self._gateway_prefix, f"action=delete\n{script}")

    @contextmanager
    def reject_packets(self, host_pairs):
        """Answers the packets of each (source, destination) in `host_pairs` with TCP resets."""
        priority = next(self._rule_priorities)
        commands = []
        for source, destination in host_pairs:
            # The firewall is a host that also has the destination's address, and no socket.
            firewall = f"firewall-{destination}"
            if firewall not in self._addresses:
                self._run_script(self.add_host(firewall)[1],
                                 f"ip address add {self._addresses[destination]}/32 dev lo")
                self._run_script(self._gateway_prefix, f"""
                    ip route add default via {self._addresses[firewall]} \
                        table {1000 + self._get_index(destination)}
                    for path in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 > $path; done""")
            commands.append(f"ip rule $action priority {priority} iif host{self._get_index(source)}"
                            f" to {self._addresses[destination]}"
                            f" lookup {1000 + self._get_index(destination)}")
        script = "\n".join(commands)
        self._run_script(self._gateway_prefix, f"action=add\n{script}")
        yield
        self._run_script(self._gateway_prefix, f"action=delete\n{script}")

    @contextmanager
    def lose_packets(self, probability):
        """Drops each packet between hosts with `probability`. It needs access to /dev/net/tun."""
        command = [*self._gateway_prefix, sys.executable, LOSSY_DEVICE_PATH, str(probability)]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as device:
            try:
                device.stdout.readline()
                self._run_script(self._gateway_prefix, """
                    for path in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 > $path; done
                    ip link set lossy up txqueuelen 10000
                    ip route add default dev lossy table 999
                    ip rule add priority 30000 iif lossy lookup main
                    ip rule add priority 30001 iif lo lookup main
                    ip rule add priority 30002 lookup 999""")
                yield
                self._run_script(self._gateway_prefix, """
                    for priority in 30002 30001 30000; do ip rule del priority $priority; done""")
            finally:
                device.kill()

    def _limit_device(self, prefix, device, megabits_per_second):
        self._run_script(prefix, f"tc qdisc replace dev {device} root tbf burst 256kb "
                                 f"latency 20ms rate {megabits_per_second}mbit")

    def limit_bandwidth(self, name, megabits_per_second):
        """Limits the rate at which the host `name` sends."""
        self._limit_device(self._prefixes[name], "uplink", megabits_per_second)

    def limit_input(self, name, megabits_per_second):
        """Limits the rate at which the host `name` receives."""
        self._limit_device(self._gateway_prefix, f"host{self._get_index(name)}",
                           megabits_per_second)

    def reset_connections(self, name):
        """Aborts the TCP connections of the host `name`, and returns their number."""
        script = "ss --kill --tcp --numeric --no-header state established"
        return len(self._run_script(self._prefixes[name], script).splitlines())

    def close(self):
        for holder in self._holders:
            holder.communicate()

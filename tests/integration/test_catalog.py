"""The catalog's members under the commands that start, stop, drain, reset and recover machines."""

import json
import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import EXECUTABLE, is_process_running, kill_processes, wait_until
from testbed import NodeGroup

# The first value is stored in its catalog record, and the second in files.
PUT_VALUES = "(dataset-put! 'small 42) (dataset-put! 'large (iota 10000)) #t"
READ_VALUES = "(list (dataset-ref 'small) (apply + (dataset-ref 'large)))"
EXPECTED_VALUES = "(42 49995000)"


class Machines:
    """One-node machines that are named by letters and keep their ports and directories."""

    def __init__(self, alate):
        self.alate = alate
        self.groups = {label: NodeGroup([EXECUTABLE], alate.directory / label, alate.environment)
                       for label in "abcdefgh"}
        self.ports = {label: alate.allocate_ports() for label in self.groups}

    def get_addresses(self, labels):
        return ",".join(f"127.0.0.1:{self.ports[label]}" for label in labels)

    def make_options(self, label, seeds):
        return [f"--name-prefix={label}", f"--machine={label}", "--threads=1",
                *([f"--join={self.get_addresses(seeds)}"] if seeds else [])]

    def start_machine(self, label, seeds=""):
        self.groups[label].start_nodes(1, self.ports[label], *self.make_options(label, seeds))

    def start_in_turn(self, labels):
        for index, label in enumerate(labels):
            self.start_machine(label, labels[:index])

    def run_cluster_command(self, label, *arguments, check=True):
        return self.alate.run_command("cluster", *arguments, "--dir", self.groups[label].directory,
                                      check=check)

    def fail_to_resume(self, label, *absent_labels):
        result = self.run_cluster_command(label, "resume", *absent_labels, check=False)
        assert result.returncode == 1, result.stdout
        return result.stderr

    def assert_start_is_refused(self, label, seeds, reason):
        result = self.run_cluster_command(
            label, "start", "--nodes=1", f"--base-port={self.ports[label]}",
            *self.make_options(label, seeds), check=False)
        assert result.returncode == 1 and reason in result.stderr, result.stderr

    def evaluate(self, label, source):
        return self.alate.evaluate(source, "--connect", self.get_addresses(label))

    def get_catalog(self, label):
        return wait_until(lambda: self.groups[label].get_status()["catalog"])

    def get_roles(self, label):
        return {member["machine"]: member["role"] for member in self.get_catalog(label)["members"]}

    def find_leader(self, label):
        return wait_until(lambda: "".join(machine for machine, role in self.get_roles(label).items()
                                          if role == "leader")[:1])

    def wait_for_voters(self, label, count, timeout=30):
        expected = {"quorum": True, "voters": count, "live_voters": count}
        wait_until(lambda: expected.items() <= self.get_catalog(label).items(), timeout)

    def drain_machine(self, label):
        self.alate.run_command("drain", f"{label}0", "--connect", self.get_addresses(label))

    def kill_machines(self, labels):
        kill_processes([pid for label in labels for pid in self.groups[label].get_pids().values()])


@pytest.fixture
def machines(alate):
    machines = Machines(alate)
    yield machines
    for group in machines.groups.values():
        group.close()


def find_etcd_pid(group):
    router_pid = group.get_pids()["router"]
    return int(subprocess.check_output(["ps", "-o", "pid=", "--ppid", str(router_pid)]))


def test_one_machine_reports_its_catalog_and_etcd_opens_no_tcp_socket(machines):
    machines.start_machine("a")
    assert "Catalog: quorum, 1 of 1 voters up" in machines.run_cluster_command("a", "status").stdout
    assert machines.evaluate("a", """
      (map (lambda (name) (cdr (assq name (node-stats 'a0))))
           '(catalog-quorum catalog-voter-count catalog-live-voter-count))""") == "(1 1 1)"
    process = Path(f"/proc/{find_etcd_pid(machines.groups['a'])}")
    tcp_sockets = {f"socket:[{line.split()[9]}]" for table in process.glob("net/tcp*")
                   for line in table.read_text().splitlines()[1:]}
    assert not tcp_sockets & {path.resolve().name for path in process.glob("fd/*")}


def test_eight_machines_that_start_at_once_form_one_catalog(machines):
    labels = "abcdefgh"
    with ThreadPoolExecutor(len(labels)) as pool:
        list(pool.map(lambda label: machines.start_machine(label, labels), labels))
    for label in labels:
        machines.wait_for_voters(label, 5)
    assert len({machines.get_catalog(label)["cluster_id"] for label in labels}) == 1


def test_first_address_bootstraps_only_after_every_listed_peer_has_answered(machines):
    machines.start_machine("a", "ab")
    assert int(machines.get_catalog("a")["cluster_id"], 16) == 0
    machines.start_machine("b", "ab")
    wait_until(lambda: machines.get_roles("b") == {"a": "leader", "b": "learner"})


def test_killed_machines_take_etcd_with_them_and_restart_without_a_quorum(machines):
    machines.start_in_turn("abc")
    cluster_id = machines.get_catalog("a")["cluster_id"]
    etcd_pids = [find_etcd_pid(machines.groups[label]) for label in "abc"]
    machines.kill_machines("abc")
    wait_until(lambda: not any(map(is_process_running, etcd_pids)))
    machines.start_machine("c")
    status = machines.run_cluster_command("c", "status").stdout
    assert "NO QUORUM, 1 of 3" in status and "`alate cluster resume a b`" in status
    assert "needs a majority" in machines.fail_to_resume("c", "a", "b")
    machines.start_machine("b", "c")
    wait_until(lambda: "resume a`" in machines.run_cluster_command("b", "status").stdout)
    assert "no restarted member waits for machine c" in machines.fail_to_resume("b", "c")
    assert "no restarted member waits for machine z" in machines.fail_to_resume("b", "a", "z")
    assert "start this machine first" in machines.fail_to_resume("a", "a")
    assert not machines.get_catalog("b")["quorum"]
    machines.run_cluster_command("b", "resume", "a")
    assert machines.get_catalog("b")["quorum"]  # Both remember the promotion of c.
    machines.start_machine("a", "c")
    machines.wait_for_voters("a", 3)
    assert machines.get_catalog("a")["cluster_id"] == cluster_id


@pytest.mark.parametrize("seeds", [{"a": "b", "b": "c", "c": "a"}, {"b": "a", "c": "a"}])
def test_all_machines_restart_although_no_join_address_admits_them(machines, seeds):
    machines.start_in_turn("abc")
    machines.evaluate("a", PUT_VALUES)
    machines.kill_machines("abc")
    with ThreadPoolExecutor(len(seeds)) as pool:
        list(pool.map(machines.start_machine, seeds, seeds.values()))
    if "a" not in seeds:
        wait_until(lambda: machines.get_catalog("b")["live_voters"] == 2)
        machines.run_cluster_command("b", "resume", "a")
    for label in seeds:
        wait_until(lambda: machines.evaluate(label, "(length (nodes))") == str(len(seeds)))
        wait_until(lambda: machines.get_catalog(label)["quorum"])
        assert machines.evaluate(label, READ_VALUES) == EXPECTED_VALUES


@pytest.mark.slow
def test_lost_voter_is_replaced_by_a_spare_machine(machines):
    machines.start_in_turn("abcd")
    machines.kill_machines("a")
    wait_until(lambda: set(machines.get_roles("d")) == set("bcd"), timeout=90, interval=1)
    machines.wait_for_voters("d", 3)
    machines.start_machine("a", "b")
    assert set(machines.get_roles("a")) == set("bcd")
    wait_until(lambda: not (machines.groups["a"].directory / "data/etcd").exists())


@pytest.mark.parametrize("labels", ["ab", "abc"])
def test_drain_moves_leadership(machines, labels):
    machines.start_in_turn(labels)
    leader = machines.find_leader("a")
    other = labels.replace(leader, "")[0]
    machines.drain_machine(leader)
    assert machines.get_roles(leader)[leader] == ("voter" if len(labels) == 3 else "learner")
    machines.groups[leader].close()
    assert machines.find_leader(other) != leader and machines.get_catalog(other)["quorum"]


def test_directory_of_another_cluster_is_refused_until_it_is_reset(machines):
    machines.start_machine("a")
    machines.start_machine("b")
    assert "is in use" in machines.run_cluster_command("b", "reset", check=False).stderr
    machines.groups["b"].close()
    machines.assert_start_is_refused("b", "a", "alate cluster reset")
    machines.run_cluster_command("b", "reset")
    machines.start_machine("b", "a")
    assert machines.get_roles("b") == {"a": "leader", "b": "learner"}


def test_processes_of_another_wire_version_are_reported_and_not_restarted(machines):
    machines.start_machine("a")
    pids = machines.groups["a"].get_pids()
    [socket_path] = machines.groups["a"].directory.glob("sockets/gateway*")
    socket_path.rename(socket_path.with_name("gateway1"))
    assert "use wire version 1 and" in machines.run_cluster_command("a", "status").stderr
    result = machines.run_cluster_command("a", "restart", "a0", check=False)
    assert result.returncode == 1 and "use wire version 1 and" in result.stderr
    assert machines.groups["a"].get_pids() == pids


def test_reset_leaves_an_unrelated_directory_alone(alate):
    (alate.directory / "data").mkdir()
    result = alate.run_command("cluster", "reset", "--dir", alate.directory)
    assert "no stored data" in result.stdout
    assert (alate.directory / "data").exists()


def test_store_without_its_identity_is_refused(machines):
    machines.start_machine("a")
    machines.groups["a"].close()
    (machines.groups["a"].directory / "data/identity.json").unlink()
    machines.assert_start_is_refused("a", "", "identity.json is unreadable")


def test_forced_recovery_admits_only_machines_that_follow_it(machines):
    machines.start_in_turn("abcd")
    machines.evaluate("a", PUT_VALUES)
    wait_until(lambda: len(list(machines.alate.directory.glob("?/data/files/replicas/*"))) >= 3)
    # A voter syncs that an entry has committed up to 100 ms after the put has returned.
    database_path = machines.alate.directory / "c/data/etcd/member/snap/db"
    wait_until(lambda: b"file/dataset/large" in database_path.read_bytes())
    old_id = machines.get_catalog("c")["cluster_id"]
    machines.kill_machines("abcd")
    assert "no replica" in machines.run_cluster_command("d", "recover", check=False).stderr
    machines.run_cluster_command("c", "recover")
    machines.start_machine("c")
    machines.assert_start_is_refused("d", "c", "cluster id")
    machines.assert_start_is_refused("d", "c", "`alate cluster recover --follow` on this machine")
    machines.assert_start_is_refused("d", "dc", "`alate cluster recover --follow` on this machine")
    machines.run_cluster_command("d", "recover", "--follow")
    machines.start_machine("d", "c")
    wait_until(lambda: machines.get_roles("d") == {"c": "leader", "d": "learner"})
    assert machines.get_catalog("d")["cluster_id"] != old_id
    assert machines.evaluate("d", READ_VALUES) == EXPECTED_VALUES


def test_decommissioned_machine_can_be_destroyed(machines):
    def decommission(label):
        return machines.alate.run_command("decommission", label, "--connect",
                                          machines.get_addresses("ab"), check=False)

    machines.start_machine("a")
    machines.evaluate("a", PUT_VALUES)
    assert "no other live machine" in decommission("a").stderr
    machines.start_machine("b", "a")
    assert "the machines are a, b" in decommission("z").stderr
    assert decommission("a").stdout == "a is decommissioned\n"
    machines.kill_machines("a")
    top_arguments = ["top", "--connect", machines.get_addresses("b")]
    wait_until(lambda: "a0" not in machines.alate.run_command(*top_arguments).stdout)
    machines.kill_machines("b")
    machines.start_machine("b")
    assert machines.get_roles("b") == {"b": "leader"}
    assert machines.evaluate("b", READ_VALUES) == EXPECTED_VALUES


def test_status_shows_disk_use_and_under_replicated_files(machines):
    def get_file_counts():
        storage = machines.groups["a"].get_status()["storage"]
        return storage and storage["stored_bytes"] > 0 and (
            storage["files"], storage["under_replicated_files"])

    machines.start_in_turn("abc")
    machines.evaluate("a", PUT_VALUES)
    wait_until(lambda: get_file_counts() == (2, 0))
    machines.groups["c"].close()
    wait_until(lambda: get_file_counts() == (2, 1))


@pytest.mark.parametrize("labels", ["ab", "abc"])
def test_rolling_restart_fails_no_put(machines, labels):
    machines.start_in_turn(labels)
    repl = machines.alate.start_repl("--connect", machines.get_addresses(labels))
    repl.evaluate("""
      (define is-stopping (box #f))
      (define (put-until-stopped writer)
        (do ((index 0 (+ index 1))) ((unbox is-stopping))
          (dataset-put! (list writer index) index)
          (sleep 0.002)))
      (for-each (lambda (writer) (spawn-monitor (lambda () (put-until-stopped writer))))
                (iota 4))""")
    for label in labels:
        others = labels.replace(label, "")
        machines.drain_machine(label)
        machines.groups[label].close()
        machines.start_machine(label, others)
    assert repl.evaluate("""
      (set-box! is-stopping #t)
      (map (lambda (_) (recv (('down _ _ reason) reason))) (iota 4))""") == (
        "(normal normal normal normal)"), repl.get_errors()


def test_single_nodes_of_one_host_have_their_own_stores(alate):
    first = alate.start_node("first")
    alate.start_node("second", "--join", first.address)
    directory = alate.create_path("third")
    alate.start_node("third", "--join", first.address, "--dir", directory)
    duplicate = alate.run_command("node", "--name=fourth", "--dir", directory,
                                  f"--listen=127.0.0.1:{alate.allocate_ports()}", check=False)
    assert duplicate.returncode == 1 and "is in use" in duplicate.stderr
    first.process.kill()

    def has_failed_over():
        output = alate.run_command("cluster", "status", "--json", "--dir", directory).stdout
        catalog = json.loads(output)["catalog"]
        members = catalog["members"] if catalog else []
        return sorted((member["role"], member["up"]) for member in members) == [
            ("leader", True), ("voter", False), ("voter", True)]

    wait_until(has_failed_over)


def test_missing_etcd_is_named_and_only_servers_need_it(alate):
    copy = shutil.copy(EXECUTABLE, alate.directory)
    options = {"env": alate.environment, "capture_output": True, "text": True, "timeout": 120}
    assert subprocess.run([copy, "eval", "--nodes=1", "(nodes)"], **options).stdout == "(n0)\n"
    server = subprocess.run(
        [copy, "node", "--name=a", f"--listen=127.0.0.1:{alate.allocate_ports()}"], **options)
    assert server.returncode == 1 and "alate-etcd" in server.stderr
    os.remove(copy)


@pytest.mark.parametrize("version", ["3.5.23", "3.4.9"])
def test_unsupported_etcd_is_refused_before_it_opens_the_store(alate, version):
    copy = shutil.copy(EXECUTABLE, alate.directory)
    etcd = alate.directory / "alate-etcd"
    etcd.write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
    etcd.chmod(0o700)
    server = subprocess.run(
        [copy, "node", "--name=a", f"--listen=127.0.0.1:{alate.allocate_ports()}"],
        env=alate.environment, capture_output=True, text=True, timeout=120)
    assert server.returncode == 1
    assert "must be etcd 3.4.23" in server.stderr and version in server.stderr
    assert not list(alate.directory.rglob("data/etcd"))
    os.remove(copy)

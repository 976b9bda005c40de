"""Stores on small file systems, which their replicas, etcd and the logs share."""

import re
import subprocess
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import pytest

from harness import EXECUTABLE, ClientRunner, wait_until
from testbed import NodeGroup

PUT_VALUES = """
(dataset-put! 'large (make-f64vector 200000 2.0))
(dataset-put! 'small 1)
(job-result (job-submit 'job (lambda () (make-f64vector 200000 3.0))))
'stored"""
READ_VALUES = "(list (with-dataset 'large mean) (dataset-ref 'small) (mean (job-result 'job)))"
EXPECTED_VALUES = "(2.0 1 3.0)"


class SmallDisk:
    """A 320 MiB tmpfs in a mount namespace, which needs no privilege. etcd takes 123 MiB of it."""

    def __init__(self, directory):
        directory.mkdir()
        self._holder = subprocess.Popen(
            ["unshare", "--user", "--map-root-user", "--mount", "sh", "-ec",
             'mount -t tmpfs -o size=320m,mode=700 tmpfs "$0"; echo; exec cat', directory],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        if not self._holder.stdout.readline():
            pytest.skip("user namespaces are unavailable")
        self.command_prefix = ["nsenter", f"--target={self._holder.pid}", "--user", "--mount",
                               "--preserve-credentials"]
        self._filler_path = Path(f"/proc/{self._holder.pid}/root{directory}/filler")

    def fill_space(self):
        with suppress(OSError), self._filler_path.open("ab", buffering=0) as filler:
            while True:
                filler.write(bytes(1 << 20))

    def release_space(self):
        self._filler_path.unlink()

    def close(self):
        self._holder.communicate()


class SmallDiskCluster(ClientRunner):
    def __init__(self, alate, machine_count, exit_stack):
        self._ports = [alate.allocate_ports() for _ in range(machine_count)]
        super().__init__(alate, ["--connect", f"127.0.0.1:{self._ports[0]}"])
        self.disks = []
        self.machines = []
        for _ in range(machine_count):
            directory = alate.create_path("disk")
            disk = exit_stack.enter_context(closing(SmallDisk(directory)))
            machine = NodeGroup([*disk.command_prefix, EXECUTABLE], directory / "store",
                                alate.environment)
            self.disks.append(disk)
            self.machines.append(exit_stack.enter_context(closing(machine)))
        self.start_machines()

    def read_free_bytes(self):
        return int(self.evaluate("(cdr (assq 'disk-free-bytes (await (async node-stats))))"))

    def start_machines(self):
        for index, machine in enumerate(self.machines):
            join_options = [f"--join=127.0.0.1:{self._ports[0]}"] if index else []
            machine.start_nodes(1, self._ports[index], "--threads=1", f"--machine=m{index}",
                                f"--name-prefix=m{index}-", *join_options)


@pytest.fixture
def start_cluster(alate):
    with ExitStack() as exit_stack:
        def start_with_values(machine_count):
            cluster = SmallDiskCluster(alate, machine_count, exit_stack)
            assert cluster.evaluate(PUT_VALUES) == "stored"
            return cluster
        yield start_with_values


def catch_message(expression, predicate="limit-error?"):
    return f"(guard (error (({predicate} error) (error-object-message error))) {expression})"


def test_endless_job_results_end_in_a_limit_error_and_another_user_continues(start_cluster):
    cluster = start_cluster(1)
    wait_until(cluster.read_free_bytes)
    assert "disk" in cluster.evaluate(catch_message("""
        (do ((index 0 (+ index 1))) (#f)
          (job-result (job-submit index (lambda () (make-bytevector 500000 1)))))"""))
    assert cluster.evaluate("""
        (bytevector-length (job-result (job-submit 'other (lambda () (make-bytevector 500000 1)))))
        """, "--user", "other") == "500000"
    assert cluster.evaluate(READ_VALUES) == EXPECTED_VALUES
    assert cluster.evaluate("""
        (count (lambda (name) (equal? (job-result name) (make-bytevector 500000 1))) (iota 100))
        """) == "100"
    cluster.evaluate("(for-each job-drop! (iota 100))")
    wait_until(lambda: cluster.evaluate(catch_message("(job-submit 'later list)")) == "later")


@pytest.mark.parametrize("machine_count", [1, 3])
def test_full_disks_raise_lose_nothing_and_recover(start_cluster, machine_count):
    cluster = start_cluster(machine_count)
    wait_until(cluster.read_free_bytes)
    for disk in cluster.disks:
        disk.fill_space()
    wait_until(lambda: cluster.read_free_bytes() == 0)
    put_file = catch_message("(dataset-put! 'new (make-f64vector 200000 4.0)) 'stored", "error?")
    assert re.search("No space left on device|the disk of machine m. is full",
                     cluster.evaluate(put_file))
    repl = cluster.start_repl()
    # These values are in the catalog's records, so etcd exits once its database has to grow.
    message = repl.evaluate("(define put-count 0)" + catch_message("""
        (do () (#f)
          (dataset-put! put-count (make-f64vector 200 (inexact put-count)))
          (set! put-count (+ put-count 1)))""", "error?"))
    assert "the disk of machine m" in message
    assert cluster.evaluate(READ_VALUES) == EXPECTED_VALUES

    for disk in cluster.disks:
        disk.release_space()
    wait_until(lambda: cluster.evaluate(put_file) == "stored")
    put_count = repl.evaluate("put-count")
    for machine in cluster.machines:
        machine.close()
    cluster.start_machines()
    assert cluster.evaluate(READ_VALUES) == EXPECTED_VALUES
    assert cluster.evaluate(
        f"(count (lambda (name) (= name (mean (dataset-ref name)))) (iota {put_count}))"
    ) == put_count

"""`alate node`, `alate cluster`, --nodes, --connect and the cluster secret."""

import os
import signal
import socket
import stat
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

from harness import EXECUTABLE, is_process_running, wait_until

VISIT_ALL_NODES = """
(let ((client (self)))
  (map (lambda (node) (spawn node (lambda () (send client (current-node)))) (recv)) (nodes)))"""


def assert_failure(result, text):
    assert result.returncode != 0
    assert text in result.stderr


@pytest.mark.parametrize("arguments", [
    ["eval", "--nodes=1", "--connect=127.0.0.1:1", "1"], ["drain", "n0"], ["decommission", "a"],
    ["node", "--name=a"], ["kill", "--user=ann", "--job=eod"]])
def test_contradictory_or_missing_options_exit_with_status_2(alate, arguments):
    assert alate.run_command(*arguments, check=False).returncode == 2


def test_write_beyond_the_file_size_limit_raises(alate):
    source = f"""
      (guard (raised ((file-error? raised) 'refused))
        (call-with-output-file "{alate.directory / "large"}"
          (lambda (port) (write-string (make-string 20000000 #\\a) port))))"""
    result = subprocess.run(["prlimit", "--fsize=10000000", EXECUTABLE, "eval", source],
                            env=alate.environment, capture_output=True, text=True, timeout=60)
    assert result.stdout == "refused\n", result.stderr


def start_failing_cluster(alate, base_port, *options):
    directory = alate.create_path("cluster")
    result = alate.run_command("cluster", "start", "--nodes", 2, "--dir", directory,
                               "--base-port", base_port, *options, check=False)
    status = alate.run_command("cluster", "status", "--json", "--dir", directory, check=False)
    alate.run_command("cluster", "stop", "--dir", directory, check=False)
    assert '"up":true' not in status.stdout
    return result


def test_start_status_and_stop(cluster):
    nodes = cluster.get_nodes()
    assert list(nodes) == ["n0", "n1", "n2"]
    for node in nodes.values():
        assert cluster.alate.evaluate(VISIT_ALL_NODES, "--connect", node["address"]) == "(n0 n1 n2)"
    pids = {node["os_pid"] for node in nodes.values()} | {cluster.get_router_pid()}
    assert len(pids) == 4 and all(map(is_process_running, pids))

    cluster.pause_node("n1")
    cluster.stop()
    assert not any(node["up"] for node in cluster.get_nodes().values())
    wait_until(lambda: not any(map(is_process_running, pids)))


@pytest.mark.parametrize("is_killed_first", [True, False])
def test_restart_starts_a_new_incarnation(cluster, is_killed_first):
    repl = cluster.start_repl()
    repl.evaluate("(define old (spawn 'n0 (lambda () (recv) (recv)))) (send/ack old 1)")
    if is_killed_first:
        cluster.kill_node("n0")
    cluster.restart_node("n0")
    assert cluster.evaluate(VISIT_ALL_NODES) == "(n0 n1 n2)"
    assert repl.evaluate("(guard (e (#t (node-down-error? e))) (send/ack old 2))") == "#t"


def test_machines_and_single_nodes_form_one_cluster(alate):
    cluster = alate.start_cluster(2, machine_count=2)
    server = alate.start_node("single", "--join", cluster.address)
    assert server.evaluate(VISIT_ALL_NODES) == "(a0 a1 b0 b1 single)"


def test_name_prefix_defaults_to_the_host_name_when_joining(cluster):
    cluster.add_machine(1)
    assert cluster.machines[1].get_status()["nodes"][0]["name"].startswith(socket.gethostname())


def test_live_name_is_refused(cluster):
    alate = cluster.alate
    assert_failure(alate.run_command("node", "--name", "n1", "--join", cluster.address, "--listen",
                                     f"127.0.0.1:{alate.allocate_ports()}", check=False), "n1")
    assert_failure(start_failing_cluster(alate, alate.allocate_ports(2), "--name-prefix", "n",
                                         "--join", cluster.address), "n0")
    assert cluster.evaluate(VISIT_ALL_NODES) == "(n0 n1 n2)"


def test_directory_in_use_is_refused(cluster):
    result = cluster.alate.run_command("cluster", "start", "--nodes", 1, "--base-port",
                                       cluster.alate.allocate_ports(), "--dir",
                                       cluster.directories[0], check=False)
    assert_failure(result, "already running")
    assert cluster.evaluate("(nodes)") == "(n0 n1 n2)"


def test_port_in_use_is_named(alate):
    base_port = alate.allocate_ports(2)
    with socket.create_server(("127.0.0.1", base_port + 1)):
        assert_failure(start_failing_cluster(alate, base_port), f"127.0.0.1:{base_port + 1}")


def test_usage_errors_name_their_cause(alate):
    assert_failure(alate.run_command("cluster", "status", check=False), "no cluster was started")
    assert_failure(alate.run_client("eval", "--connect", "host", "1", check=False), "HOST:PORT")
    assert_failure(alate.run_client("eval", "--max-memory", "4X", "1", check=False), "--max-memory")
    address = f"127.0.0.1:{alate.allocate_ports()}"
    assert_failure(alate.run_client("eval", "--connect", address, "1", check=False), address)


def test_connect_uses_any_reachable_address(cluster):
    addresses = f"127.0.0.1:{cluster.alate.allocate_ports()},{cluster.address}"
    assert cluster.alate.evaluate("(nodes)", "--connect", addresses) == "(n0 n1 n2)"


def test_secret_is_checked(cluster):
    path = cluster.alate.create_path("secret")
    for content, message in [("x" * 32, "different cluster secret"), ("x" * 15 + "\n", "16")]:
        path.write_text(content)
        assert_failure(cluster.run_client("eval", "--secret-file", path, "1", check=False), message)
    path.write_text(cluster.alate.secret_path.read_text() + "\n")
    assert cluster.evaluate("(nodes)", "--secret-file", path) == "(n0 n1 n2)"


@pytest.mark.parametrize("mode", [0o644, 0o604, 0o602, 0o660, 0o620])
def test_server_refuses_a_secret_that_other_users_can_access(alate, mode):
    alate.secret_path.chmod(mode)
    port, directory = alate.allocate_ports(), alate.create_path("cluster")
    for command in (["node", "--name", "n0", "--listen", f"127.0.0.1:{port}"],
                    ["cluster", "start", "--nodes", 1, "--base-port", port, "--dir", directory]):
        assert_failure(alate.run_command(*command, check=False, timeout=10),
                       f"chmod 600 {alate.secret_path}")


def test_only_root_may_let_a_group_read_the_secret(alate):
    alate.secret_path.chmod(0o640)
    if os.getuid() == 0:
        assert alate.start_node("n0").evaluate("(nodes)") == "(n0)"
        with suppress(OSError):  # A user namespace may have no second user.
            os.chown(alate.secret_path, 1, -1)
    if alate.secret_path.stat().st_uid != 0:
        address = f"127.0.0.1:{alate.allocate_ports()}"
        assert_failure(alate.run_command("node", "--name", "n1", "--listen", address,
                                         check=False, timeout=10), "chmod 600")


def test_generated_secret_and_cluster_files_are_private(alate):
    del alate.environment["ALATE_SECRET_FILE"]
    cluster = alate.start_cluster(1)
    assert cluster.evaluate("(nodes)") == "(n0)"
    directory = cluster.directories[0]
    for path in [alate.directory / ".config/alate/secret", directory, *directory.iterdir()]:
        assert path.stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO) == 0, path


@pytest.mark.parametrize("is_killed", [True, False])
def test_temporary_nodes_end_with_their_client(alate, is_killed):
    alate.environment["TMPDIR"] = str(alate.directory)
    repl = alate.start_repl("--nodes", 2)
    assert repl.evaluate(VISIT_ALL_NODES) == "(n0 n1)"
    [directory] = alate.directory.glob("alate-*")
    pids = [int(path.read_text().split()[0]) for path in Path(directory).glob("*.start")]
    assert len(pids) == 2 and all(map(is_process_running, pids))
    if is_killed:
        repl.process.kill()
    else:
        assert repl.close() == 0
    wait_until(lambda: not any(map(is_process_running, pids)) and not directory.exists())


def test_load_runs_on_each_node(alate):
    path = alate.create_path("service.scm")
    path.write_text("""
      (define (serve) (recv (('call from _) (reply from (current-node)))) (serve))
      (register! 'service (spawn serve))
      (display "service started") (newline)""")
    cluster = alate.start_cluster(2, "--load", path)
    calls = "(map (lambda (node) (call (whereis 'service node) 'name)) (nodes))"
    assert cluster.evaluate(calls) == "(n0 n1)"
    wait_until(lambda: "service started" in cluster.read_log("n1"))


def test_error_in_a_loaded_file_fails_the_start(alate):
    path = alate.create_path("service.scm")
    path.write_text('(error "no market data")')
    result = start_failing_cluster(alate, alate.allocate_ports(2), "--load", path)
    assert_failure(result, "service.scm failed")
    name = result.stderr.split(": ")[1]  # Either node may fail first.
    assert "no market data" in next(alate.directory.rglob(f"{name}.log")).read_text()


def test_sigterm_drains_a_node(cluster):
    server = cluster.alate.start_node("leaving", "--join", cluster.address)
    repl = server.start_repl()
    repl.evaluate("""
      (define (serve) (recv (('call from _) (reply from (current-node)))) (serve))
      (define server (spawn 'leaving serve))""")
    assert repl.evaluate("(call server 'name)") == "leaving"
    server.process.send_signal(signal.SIGTERM)
    assert server.process.wait(60) == 0
    assert repl.evaluate("(call server 'name)") in ("n0", "n1", "n2"), repl.get_errors()


def test_nodes_with_one_join_list_form_one_cluster(alate):
    ports = [alate.allocate_ports() for _ in range(3)]
    addresses = ",".join(f"localhost:{port}" for port in ports)
    for index, port in enumerate(ports):
        alate.start_process("node", "--name", f"n{index}", "--listen", f"127.0.0.1:{port}",
                            "--threads", 1, "--join", addresses)
    wait_until(lambda: alate.evaluate("(nodes)", "--connect", addresses) == "(n0 n1 n2)")


def test_machines_are_replaced_one_at_a_time(alate):
    cluster = alate.start_cluster(2, machine_count=2, thread_count=1)
    repl = cluster.start_repl()
    repl.evaluate("""
      (dataset-put! 'prices '(1 2 3))
      (define (serve count) (recv (('call from _) (reply from count))) (serve (+ count 1)))
      (define server (spawn 'a0 (lambda () (serve 0))))""")
    for index, label in enumerate("ab"):
        assert repl.evaluate("(call server 'count)") == str(index), repl.get_errors()
        cluster.run_client("drain", f"{label}0", f"{label}1")
        cluster.machines[index].close()
        cluster.add_machine(2, "--threads", 1, "--name-prefix", label, "--machine", label)
    assert repl.evaluate("(cons (call server 'count) (dataset-ref 'prices))") == "(2 1 2 3)", (
        repl.get_errors())

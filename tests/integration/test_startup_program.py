"""The processes of a --load program across a drain and a restart of its node."""

import pytest

from harness import wait_until

DEFINE_SERVE = """
    (define (serve count)
      (recv (('call from _) (reply from count) (serve (+ count 1)))))"""
START_COUNTER = DEFINE_SERVE + """
    (define counter ({spawn} (lambda () (group-join! 'counters) (serve 0))))
    (register! 'counter counter)
    (call counter 'next)"""
CALL_COUNTERS = "(map (lambda (pid) (call pid 'next)) (group-members 'counters))"


class LoadingNode:
    """A node that loads a program, and a second server that outlives its restarts."""

    def __init__(self, alate, source):
        self.peer = alate.start_node("peer")
        self.path = alate.create_path("service.scm")
        self.path.write_text(source)
        self.port = alate.allocate_ports()
        self.start_node()

    def start_node(self):
        self.server = self.peer.alate.start_node(
            "loader", "--join", self.peer.address, "--load", self.path, port=self.port)

    def restart_node(self):
        self.peer.run_client("drain", "loader")
        self.server.process.terminate()
        self.server.process.wait()
        self.start_node()


@pytest.mark.parametrize("spawn", ["spawn", "spawn-daemon"])
def test_restart_adopts_a_moved_service_with_its_state_and_name(alate, spawn):
    node = LoadingNode(alate, START_COUNTER.format(spawn=spawn))
    assert node.peer.evaluate(CALL_COUNTERS) == "(1)"
    for count in (2, 4):
        node.restart_node()
        assert node.server.evaluate(CALL_COUNTERS) == f"({count})"
        assert node.server.evaluate("(call (whereis 'counter 'loader) 'next)") == str(count + 1)


def test_changed_program_replaces_a_moved_service(alate):
    node = LoadingNode(alate, START_COUNTER.format(spawn="spawn"))
    node.path.write_text(DEFINE_SERVE + """
        (when (null? (group-members 'counters))
          (call (spawn (lambda () (group-join! 'counters) (serve 100))) 'next))""")
    node.restart_node()
    assert node.server.evaluate(CALL_COUNTERS) == "(101)"


def test_program_runs_again_after_a_crash(alate):
    node = LoadingNode(alate, START_COUNTER.format(spawn="spawn") + """
        (migrate! (spawn (lambda () (recv))) 'peer)""")
    node.server.process.kill()
    node.server.process.wait()
    wait_until(lambda: node.peer.evaluate("(nodes)") == "(peer)")
    node.start_node()
    assert node.server.evaluate(CALL_COUNTERS) == "(1)"


def test_rolling_restart_leaves_one_named_service_per_node(alate):
    path = alate.create_path("service.scm")
    path.write_text(START_COUNTER.format(spawn="spawn"))
    cluster = alate.start_cluster(2, "--load", path)
    for name in ("n0", "n1"):
        cluster.run_client("drain", name)
        cluster.restart_node(name)
    assert cluster.evaluate("(length (group-members 'counters))") == "2"
    assert cluster.evaluate(
        "(map (lambda (node) (node-of (whereis 'counter node))) (nodes))") == "(n0 n1)"


def test_remote_worker_survives_a_crash_but_not_an_edit(alate):
    source = DEFINE_SERVE + """
        (when (null? (group-members 'counters))
          (call (spawn 'peer (lambda () (group-join! 'counters) (serve {}))) 'next))"""
    node = LoadingNode(alate, source.format(0))
    assert node.server.evaluate(CALL_COUNTERS) == "(1)"
    node.server.process.kill()
    node.server.process.wait()
    wait_until(lambda: node.peer.evaluate("(nodes)") == "(peer)")
    node.start_node()
    assert node.server.evaluate(CALL_COUNTERS) == "(2)"
    node.path.write_text(source.format(100))
    node.restart_node()
    assert node.server.evaluate(CALL_COUNTERS) == "(101)"


# Each defines `start` from the file {directory}/start.scm.
DEPENDENCIES = {
    "import": "(import (alate) (settings))",
    "include": '(include "start.scm")',
    "load": '(load "{directory}/start.scm")',
    "computed load": """(load (string-append "{directory}" "/start.scm"))
                        (define start (eval 'start))""",
}


@pytest.mark.parametrize("kind", DEPENDENCIES)
def test_changed_dependency_replaces_a_moved_service(alate, kind):
    (alate.directory / "settings.sld").write_text("""
        (define-library (settings) (import (scheme base)) (export start) (include "start.scm"))""")
    (alate.directory / "start.scm").write_text("(define start 0)")
    dependency = DEPENDENCIES[kind].format(directory=alate.directory)
    node = LoadingNode(alate, dependency + DEFINE_SERVE + """
        (call (spawn (lambda () (group-join! 'counters) (serve start))) 'next)""")
    assert node.server.evaluate(CALL_COUNTERS) == "(1)"
    node.restart_node()
    assert node.server.evaluate(CALL_COUNTERS) == ("(1)" if kind == "computed load" else "(2)")
    (alate.directory / "start.scm").write_text("(define start 100)")
    node.restart_node()
    assert node.server.evaluate(CALL_COUNTERS) == "(101)"

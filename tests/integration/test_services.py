"""Long-lived services: their names, groups and cells during drains, and their logs."""

from harness import wait_until

SERVE_THUNKS = """
(define (serve-thunks) (recv (('call from thunk) (reply from (thunk)) (serve-thunks))))
(define (start-server node . names)
  (let ((pid (spawn-daemon node serve-thunks)))
    (call pid (lambda () (for-each (lambda (name) (register! name (self))) names)))
    pid))
(define (list-name-nodes name) (filter (lambda (node) (whereis name node)) (nodes)))
"""


def start_repl(cluster, source):
    repl = cluster.start_repl()
    repl.evaluate(SERVE_THUNKS + source)
    assert repl.get_errors() == ""
    return repl


def test_drain_moves_names_with_their_process(cluster):
    repl = start_repl(cluster, "(define pricer (start-server 'n1 'pricer 'quoter))")
    cluster.run_client("drain", "n1")
    node = repl.evaluate("(node-of pricer)")
    assert repl.evaluate("(map list-name-nodes '(pricer quoter))") == f"(({node}) ({node}))"
    assert repl.evaluate("(eq? pricer (call pricer (lambda () (whereis 'pricer))))") == "#t"
    repl.evaluate("(kill pricer)")
    wait_until(lambda: repl.evaluate("(list-name-nodes 'pricer)") == "()")


def test_drain_moves_the_names_of_processes_on_other_nodes(cluster):
    repl = start_repl(cluster, """
        (define migrated (start-server 'n1 'migrated))
        (migrate! migrated 'n0)
        (define remote (start-server 'n2))
        (call (start-server 'n1) (lambda () (register! 'remote remote)))""")
    assert repl.evaluate("(map list-name-nodes '(migrated remote))") == "((n1) (n1))"
    cluster.run_client("drain", "n1")
    cluster.restart_node("n1")
    assert repl.evaluate("""(equal? (list (whereis 'migrated 'n0) (whereis 'remote 'n2))
                                    (list migrated remote))""") == "#t"


def test_drain_leaves_and_reports_a_name_that_the_destination_has(cluster):
    repl = start_repl(cluster, """
        (define servers (map (lambda (node) (start-server node 'pricer)) (nodes)))""")
    assert "the name pricer stays on n1" in cluster.run_client("drain", "n1").stderr
    assert repl.evaluate(
        "(equal? servers (map (lambda (node) (whereis 'pricer node)) (nodes)))") == "#t"
    assert repl.evaluate("(node-of (cadr servers))") != "n1"


def test_supervisor_logs_each_failure_and_its_exit(cluster):
    supervise = """(supervise 'one-for-one (list (lambda () (error "invalid tick"))) 2 600)"""
    cluster.evaluate(f"(spawn-daemon 'n1 (lambda () {supervise} (recv)))")
    wait_until(lambda: "event=uncaught_error" in cluster.read_log("n1"))  # The linked daemon.
    events = [line.split("event=")[1].split()[0]
              for line in cluster.read_log("n1").splitlines() if "invalid tick" in line]
    assert events == ["child_failed"] * 3 + ["supervisor_exited", "uncaught_error"]

    errors = cluster.run_program(f"(trap-exits! #t) {supervise} (recv)").stderr
    assert errors.count("invalid tick") == 4 and "the limit of 2 restarts" in errors

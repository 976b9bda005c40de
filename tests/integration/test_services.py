"""Long-lived services: their names, groups and cells during drains, and their logs."""

import re
import signal

from harness import pause_process, wait_until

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


def test_drain_moves_the_cells_of_a_daemon(cluster):
    repl = start_repl(cluster, """
        (define server (start-server 'n1))
        (define (make-chain length) (if (= length 0) '() (box (list (make-chain (- length 1))))))
        (define (count-links chain) (if (null? chain) 0 (+ 1 (count-links (car (unbox chain))))))
        (define (make-cells)
          (let ((cycle (box #f)) (count 0))
            (set-box! cycle (list cycle))
            (list (box 1.5) cycle (box (make-vector 500000 7)) (make-chain 3000)
                  (lambda () (set! count (+ count 1)) count))))
        (define-values (total cycle large chain increment!) (apply values (call server make-cells)))
        (increment!)""")
    for _ in range(2):
        node = repl.evaluate("(node-of total)")
        assert cluster.run_client("drain", node).stdout == f"{node} is drained\n"
        cluster.kill_node(node)
    assert repl.evaluate("""
        (list (box-update! total (lambda (value) (* 2 value)))
              (eq? cycle (car (unbox cycle)))
              (vector-fold + 0 (unbox large))
              (await (async (lambda () (count-links chain))))
              (increment!)
              (eq? total (call server (lambda () total)))
              (equal? (nodes) (list (node-of total)))
              (guard (raised (#t (read-only-error? raised))) (set-car! (unbox cycle) 0)))""") == (
        "(3.0 #t 3500000 3000 2 #t #t #t)")


def test_client_that_sleeps_through_a_drain_follows_a_moved_cell(cluster):
    repl = start_repl(cluster, "(define total (call (start-server 'n1) (lambda () (box 42))))")
    pause_process(repl.process)
    cluster.run_client("drain", "n1")
    cluster.restart_node("n1")
    repl.process.send_signal(signal.SIGCONT)
    wait_until(lambda: repl.evaluate("(unbox total)") == "42")


def test_drain_keeps_the_daemons_that_do_not_fit_elsewhere(alate):
    cluster = alate.start_cluster(2, "--max-memory", "128M")
    repl = start_repl(cluster, """
        (define (serve-length prices)
          (recv (('call from _) (reply from (vector-length prices)) (serve-length prices))))
        (define (start-holder node)
          (let ((pid (spawn-daemon node (lambda () (serve-length (make-vector 125000 1.5))))))
            (call pid 'length)
            pid))
        (define pids (map start-holder (concatenate (make-list 45 (nodes)))))""")
    result = cluster.run_client("drain", "--timeout", 3, "n1", check=False)
    assert result.returncode == 1 and "processes" in result.stderr
    assert repl.evaluate("(count (lambda (pid) (call pid 'length)) pids)") == "90"


def test_daemon_that_kept_its_output_port_logs_on_its_new_node(cluster):
    repl = start_repl(cluster, """
        (define (serve-log port)
          (recv (('call from line) (write-string line port) (reply from #t) (serve-log port))))
        (define logger (spawn-daemon 'n1 (lambda () (serve-log (current-output-port)))))
        (call logger "before the drain\\n")""")
    cluster.run_client("drain", "n1")
    cluster.restart_node("n1")
    repl.evaluate('(call logger "after the drain\\n")')
    wait_until(lambda: "after the drain" in cluster.read_log(repl.evaluate("(node-of logger)")))


def test_first_node_has_rejoined_when_its_restart_returns(alate):
    cluster = alate.start_cluster(1, machine_count=3)
    address = cluster.get_nodes()["a0"]["address"]
    for _ in range(3):
        cluster.restart_node("a0")  # It was started without --join.
        assert alate.evaluate("(nodes)", "--connect", address) == "(a0 b0 c0)"


def test_stateful_service_survives_the_rolling_upgrade(alate):
    cluster = alate.start_cluster(2, machine_count=3)
    repl = start_repl(cluster, """
        (define server (start-server 'a0 'ledger))
        (define total (call server (lambda () (group-join! 'ledgers) (box 0))))
        (define updates
          (list (lambda () (box-add! total 1))
                (lambda () (box-update! total (lambda (value) (+ value 1))))
                ;; Unlike a plain addition, this update runs in a process at the home.
                (lambda () (box-update! total (lambda (value) (+ (abs value) 1))))
                (lambda () (call (car (group-members 'ledgers)) (lambda () (box-add! total 1))))
                (lambda ()
                  (let retry ((value (unbox total)))
                    (if (box-cas! total value (+ value 1)) (+ value 1) (retry (unbox total)))))))
        (define (run-writer update count)
          (let ((written (update)))
            (when (< (unbox total) written) (error "stale read")))
          (recv (('call from _) (reply from (+ count 1)))
                (after 0.002 (run-writer update (+ count 1)))))
        (trap-exits! #t)
        (define writers
          (append-map (lambda (node)
                        (map (lambda (update) (spawn-link node (lambda () (run-writer update 0))))
                             updates))
                      (list 'a0 'b1 (current-node))))""")
    for label, machine in zip("abc", cluster.machines):
        nodes = machine.get_status()["nodes"]
        other_address = cluster.get_nodes()["b0" if label == "a" else "a0"]["address"]
        alate.run_command("drain", "--connect", other_address, *(node["name"] for node in nodes))
        machine.close()
        machine.start_nodes(2, nodes[0]["address"].split(":")[1], "--join", other_address,
                            "--threads", "2", "--name-prefix", label, "--machine", label)

    assert repl.evaluate("(recv (message message) (after 0 'no-exit))") == "no-exit"
    count = repl.evaluate("(apply + (map (lambda (writer) (call writer 'stop)) writers))")
    assert repl.evaluate("(unbox total)") == count
    assert cluster.evaluate("""
        (let ((pids (filter-map (lambda (node) (whereis 'ledger node)) (nodes))))
          (list (length pids) (equal? pids (group-members 'ledgers))))""") == "(1 #t)"


def test_supervisor_logs_each_failure_and_its_exit(cluster):
    supervise = """(supervise 'one-for-one (list (lambda () (error "invalid tick"))) 2 600)"""
    cluster.evaluate(f"(spawn-daemon 'n1 (lambda () {supervise} (recv)))")
    wait_until(lambda: "event=uncaught_error" in cluster.read_log("n1"))  # The linked daemon.
    events = [line.split("event=")[1].split()[0]
              for line in cluster.read_log("n1").splitlines() if "invalid tick" in line]
    assert events == ["child_failed"] * 3 + ["supervisor_exited", "uncaught_error"]

    errors = cluster.run_program(f"(trap-exits! #t) {supervise} (recv)").stderr
    assert errors.count("invalid tick") == 4 and "the limit of 2 restarts" in errors


def test_killed_supervisor_logs_its_exit_after_a_migration(cluster):
    cluster.evaluate("""
        (define client (self))
        (define (run-child) (send client 'started) (recv))
        (spawn-daemon 'n1
                      (lambda () (send client (supervise 'one-for-one (list run-child))) (recv)))
        (recv ('started #t))
        (define supervisor (recv))
        (migrate! supervisor 'n2)
        (kill supervisor)""")
    wait_until(lambda: "event=supervisor_exited" in cluster.read_log("n2"))
    [line] = [line for line in cluster.read_log("n2").splitlines() if "supervisor_exited" in line]
    assert "killed" in line


def test_repeated_errors_are_summarized(cluster):
    cluster.evaluate("""(spawn-daemon 'n1 (lambda ()
                          (do ((index 0 (+ index 1))) ((= index 5000))
                            (spawn (lambda () (error "invalid tick"))))))""")

    def list_counts():
        return [int(count or 1) for count in re.findall(
            r'report="(?:(\d+) repetitions of)?.*invalid tick', cluster.read_log("n1"))]

    wait_until(lambda: sum(list_counts()) == 5000)
    assert len(list_counts()) < 1000

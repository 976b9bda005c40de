"""Tasks, datasets and jobs while nodes are killed, paused and drained."""

import signal

import pytest

from harness import wait_until

# A task prints its node, and then waits until the test opens the gate. Reading a cell is no effect.
DEFINITIONS = """
(define gate (box #f))
(define (wait-for-gate)
  (write-string (format "~a~%" (current-node)))
  (do () ((unbox gate)) (sleep 0.01)))
(define (describe-outcome thunk)
  (guard (raised ((node-down-error? raised) (list (error-node raised) (error-outcome raised))))
    (thunk)))
(define (finish-task) (set-box! gate #t) (describe-outcome (lambda () (await task))))
(define counter (box 0))
"""


def start_gated_task(cluster, expression):
    """Returns the REPL and the node on which the task waits."""
    repl = cluster.start_repl()
    repl.send_input(f"{DEFINITIONS} (define task {expression})")
    return repl, repl.read_line()


def get_job_field(cluster, field):
    return cluster.evaluate(f"(cdr (assq '{field} (job-status 'nightly)))")


def test_a_rerun_prints_once_and_draws_the_same_numbers(cluster):
    repl = cluster.start_repl()
    repl.send_input(DEFINITIONS + """
        (define task (async (lambda ()
          (let ((numbers (cons (random-real) (parallel-map random-integer '(1000000 1000000)))))
            (write-string (format "~a~%" numbers))
            (wait-for-gate)
            (write-string "end\\n")
            numbers))))""")
    numbers = repl.read_line()
    cluster.kill_node(repl.read_line())
    assert repl.evaluate("(finish-task)").splitlines() == ["end", numbers]


@pytest.mark.parametrize("effect", [
    "(box-add! counter 1)", "(await (async (lambda () (box-add! counter 1))))"])
def test_a_task_with_an_effect_is_not_rerun(cluster, effect):
    repl, node = start_gated_task(cluster, f"(async (lambda () {effect} (wait-for-gate)))")
    cluster.kill_node(node)
    assert repl.evaluate("(finish-task)") == f"({node} unknown)"
    assert repl.evaluate("(unbox counter)") == "1"


def test_an_idempotent_task_is_rerun_after_an_effect(cluster):
    repl, node = start_gated_task(
        cluster, "(async (idempotent (lambda () (box-add! counter 1) (wait-for-gate) 'done)))")
    cluster.kill_node(node)
    assert repl.evaluate("(finish-task) (unbox counter)").split() == ["done", "2"]


def test_messages_to_its_own_processes_do_not_prevent_a_rerun(cluster):
    repl, node = start_gated_task(cluster, """
        (async (lambda ()
          (let ((child (spawn (lambda () (send (recv) 'done)))))
            (send child (self))
            (let ((answer (recv))) (wait-for-gate) answer))))""")
    cluster.kill_node(node)
    assert repl.evaluate("(finish-task)") == "done"


def test_a_pinned_task_is_not_rerun(cluster):
    repl, node = start_gated_task(cluster, "(async 'n1 wait-for-gate)")
    cluster.pause_node(node)
    assert repl.evaluate("(car (finish-task))") == "n1"


def test_a_paused_attempt_does_not_repeat_the_effect_of_its_hedge(cluster):
    repl, node = start_gated_task(
        cluster, "(async (lambda () (wait-for-gate) (box-add! counter 1) (current-node)))")
    cluster.pause_node(node)
    assert repl.evaluate("(finish-task)") in {"n0", "n1", "n2"} - {node}
    cluster.resume_node(node)
    assert repl.evaluate("(sleep 1) (unbox counter)") == "1"


def test_ctrl_c_stops_the_tasks_of_a_map(cluster):
    repl = cluster.start_repl()
    count_processes = """(apply + (map (lambda (node) (cdr (assq 'process-count (node-stats node))))
                                       (nodes)))"""
    initial_count = repl.evaluate(count_processes)
    repl.send_input("""(parallel-map (lambda (index) (when (= index 0) (newline)) (do () (#f)))
                                     (iota 100))""")
    repl.read_line()
    repl.process.send_signal(signal.SIGINT)
    wait_until(lambda: repl.evaluate(count_processes) == initial_count)


def test_a_dataset_outlives_both_of_its_first_holders(alate):
    cluster = alate.start_cluster(2, machine_count=3, thread_count=1)
    cluster.evaluate("(dataset-put! 'prices (make-f64vector 200000 2.0))")

    def list_holders():
        return set(cluster.evaluate("(dataset-nodes 'prices)").strip("()").split())

    for holder in list_holders():
        cluster.kill_node(holder)
        wait_until(lambda: len(list_holders() - {holder}) == 2)
        assert len({name[0] for name in list_holders() - {holder}}) == 2
    assert cluster.evaluate("(with-dataset 'prices mean)") == "2.0"


@pytest.mark.parametrize("length", [2, 10000], ids=["inline", "file"])
def test_a_dataset_is_loaded_from_disk_after_the_loss_of_every_holder(cluster, length):
    repl = cluster.start_repl()
    repl.evaluate(f"(dataset-put! 'prices (iota {length}) '(n1))")
    cluster.kill_node("n1")
    assert repl.evaluate("(with-dataset 'prices length)") == str(length)
    assert repl.evaluate(f"(equal? (dataset-ref 'prices) (iota {length}))") == "#t"


def test_only_the_owner_drops_a_dataset(cluster):
    cluster.evaluate("(dataset-put! 'prices 1)", "--user", "alice")
    drop = "(guard (e ((dataset-error? e) 'refused)) (dataset-drop! 'prices) (datasets))"
    assert cluster.evaluate(drop, "--user", "bob") == "refused"
    assert cluster.evaluate(drop, "--user", "alice") == "()"


def test_a_job_outlives_its_client_and_its_node(cluster, tmp_path):
    cluster.evaluate(f"""(job-submit 'nightly (lambda ()
        (display "started")
        (do () ((file-exists? "{tmp_path}/gate") 'done) (sleep 0.01))))""")
    repl = cluster.start_repl()
    wait_until(lambda: repl.evaluate("(job-log 'nightly)") == '"started"')
    cluster.kill_node(get_job_field(cluster, "node"))
    (tmp_path / "gate").touch()
    assert repl.evaluate("(job-result 'nightly)") == "done"
    assert repl.evaluate("(job-log 'nightly)") == '"started"'


def test_a_detached_program_runs_as_a_job(cluster, tmp_path):
    (tmp_path / "helper.scm").write_text("(define (double n) (* 2 n))")
    (tmp_path / "main.scm").write_text(f"""
        (load "{tmp_path}/helper.scm")
        (define total 0)
        (parallel-map (lambda (n) (set! total (+ total (double n)))) (iota 10))
        (display (cdr (command-line)))
        total""")
    cluster.run_client("run", "--detach", "nightly", tmp_path / "main.scm", "--", "first", "second")
    assert cluster.evaluate("(job-result 'nightly)") == "90"
    assert cluster.evaluate("(job-log 'nightly)") == '"(first second)"'


def test_a_rolling_restart_fails_no_map_and_loses_no_dataset_or_job(alate):
    cluster = alate.start_cluster(2, machine_count=2, thread_count=1)
    repl = cluster.start_repl()
    repl.evaluate("""
        (for-each (lambda (name) (dataset-put! name (make-vector 20000 name))) (iota 8))
        (job-result (job-submit 'nightly (lambda () 'done)))
        (define checker
          (spawn (lambda ()
            (let loop ((count 0))
              (unless (every = (dataset-map mean (iota 8)) (iota 8)) (error "wrong answer"))
              (recv (('call from _) (reply from count)) (after 0.01 (loop (+ count 1))))))))""")
    for name in cluster.get_nodes():
        cluster.run_client("drain", name)
        cluster.restart_node(name)
    assert repl.evaluate("(positive? (call checker 'stop))") == "#t", repl.get_errors()
    assert cluster.evaluate("(list (length (datasets)) (job-result 'nightly))") == "(8 done)"

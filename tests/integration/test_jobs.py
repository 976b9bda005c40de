"""Jobs on real clusters: restarts, lost machines, lost quorums and drains."""

import json
import signal

import pytest

from harness import kill_processes, wait_until

DEFINITIONS = """
    (define (get-field name field) (cdr (assq field (job-status name))))
    (define (wait-for-file path) (do () ((file-exists? path)) (sleep 0.01)))
    (define (catch-node-down thunk) (guard (error ((node-down-error? error) 'node-down)) (thunk)))
"""


@pytest.fixture
def cluster(alate):
    return alate.start_cluster(2, machine_count=3, thread_count=1)


def start_repl(cluster):
    repl = cluster.start_repl()
    repl.evaluate(DEFINITIONS)
    return repl


def kill_machines(cluster, machine_indexes):
    pids = [pid for index in machine_indexes for pid in cluster.machines[index].get_pids().values()]
    kill_processes(pids)


def submit_gated_job(repl, name, gate_path, first_step="#f"):
    """Returns the node of the job, once the job has evaluated `first_step`."""
    repl.evaluate(f"""(job-submit '{name} (lambda ()
        {first_step} (display "started") (wait-for-file "{gate_path}") '{name}))""")
    wait_until(lambda: repl.evaluate(f"(job-log '{name})") == '"started"')
    return repl.evaluate(f"(get-field '{name} 'node)")


def test_jobs_survive_a_crash_of_every_node(alate, tmp_path):
    cluster = alate.start_cluster(2, thread_count=1)
    repl = start_repl(cluster)
    assert repl.evaluate("""
        (define-record-type quote-row (make-row price) row? (price row-price))
        (let ((prices (make-f64vector 100000 1.5)))
          (job-submit 'raised (lambda () (error "no price:" 'ibm)))
          (job-submit 'returned (lambda ()
                                  (write-string (make-string 50000 #\\a))
                                  (let ((row (make-row prices)))
                                    (lambda () (mean (row-price row))))))
          (guard (error (#t ((job-result 'returned)))) (job-result 'raised)))""") == "1.5"
    submit_gated_job(repl, "pure", tmp_path / "gate", "(dataset-put! 'close (iota 5))")
    submit_gated_job(repl, "effect", tmp_path / "gate",
                     f'(close-port (open-output-file "{tmp_path}/effect"))')
    kill_machines(cluster, [0])
    (tmp_path / "effect").unlink()
    (tmp_path / "gate").touch()
    for name in cluster.get_nodes():
        cluster.restart_node(name)

    repl = start_repl(cluster)
    wait_until(lambda: repl.evaluate("(catch-node-down jobs)") == "(effect pure raised returned)")
    assert repl.evaluate("""
        (list ((job-result 'returned))
              (string-length (job-log 'returned))
              (guard (error (#t (error-object-irritants error))) (job-result 'raised))
              (get-field 'raised 'failure)
              (job-result 'pure)
              (catch-node-down (lambda () (job-result 'effect))))
        """) == '(1.5 50000 (ibm) "no price: ibm" pure node-down)', repl.get_errors()
    assert repl.evaluate("(get-field 'pure 'run-count)") == "2"
    assert not (tmp_path / "effect").exists()


def test_only_ended_jobs_are_readable_without_a_quorum(cluster):
    wait_until(lambda: (cluster.machines[0].get_status()["catalog"] or {}).get("voters") == 3)
    repl = start_repl(cluster)
    repl.evaluate("(job-result (job-submit 'eod (lambda () (display 'priced) 42))) (sleep 1)")
    kill_machines(cluster, [1, 2])
    assert repl.evaluate("""
        (map catch-node-down
             (list jobs (lambda () (job-status 'other)) (lambda () (job-submit 'other list))
                   (lambda () (job-result 'eod)) (lambda () (job-log 'eod))))
        """) == '(node-down node-down node-down 42 "priced")', repl.get_errors()


def test_a_drain_reruns_a_job_unless_it_has_begun_a_put(alate, tmp_path):
    cluster = alate.start_cluster(3, thread_count=1)
    repl = start_repl(cluster)
    cluster.run_client("drain", submit_gated_job(repl, "pure", tmp_path / "first"))
    (tmp_path / "first").touch()
    assert repl.evaluate("(job-result 'pure) (get-field 'pure 'run-count)") == "pure\n2"

    node = submit_gated_job(repl, "put", tmp_path / "second",
                            "(dataset-put! 'time (current-second))")
    drain = alate.start_process("drain", *cluster.client_options, node)
    repl.evaluate("(sleep 1)")
    assert drain.poll() is None
    (tmp_path / "second").touch()
    assert drain.wait(60) == 0
    assert repl.evaluate("(job-result 'put) (get-field 'put 'run-count)") == "put\n1"


def test_sigterm_waits_for_a_job_that_has_begun_an_effect(alate, tmp_path):
    cluster = alate.start_cluster(2, thread_count=1)
    repl = start_repl(cluster)
    node = submit_gated_job(repl, "effect", tmp_path / "gate",
                            f'(close-port (open-output-file "{tmp_path}/effect"))')
    cluster.signal_node(node, signal.SIGTERM)
    repl.evaluate("(sleep 2)")
    assert cluster.get_nodes()[node]["up"]
    (tmp_path / "gate").touch()
    wait_until(lambda: not cluster.get_nodes()[node]["up"])
    assert repl.evaluate("(job-result 'effect)") == "effect", repl.get_errors()


def test_a_cell_in_a_result_outlives_a_drain_of_its_home_and_the_drop_of_the_job(alate):
    cluster = alate.start_cluster(3, thread_count=1)
    collect_everywhere = """
        (do ((count 0 (+ count 1))) ((= count 8))
          (for-each (lambda (node) (await (async node collect-garbage))) (nodes))
          (sleep 0.5))"""
    repl = start_repl(cluster)
    cluster.evaluate("(set-box! (job-result (job-submit 'counter (lambda () (box 0)))) 7)")
    repl.evaluate(collect_everywhere)
    home = repl.evaluate("(get-field 'counter 'node)")
    cluster.signal_node(home, signal.SIGTERM)
    wait_until(lambda: not cluster.get_nodes()[home]["up"])
    assert repl.evaluate(f"""
        (define counter (job-result 'counter))
        (job-drop! 'counter)
        {collect_everywhere}
        (unbox counter)""") == "7", repl.get_errors()


def test_a_job_that_fails_after_an_effect_has_an_unknown_outcome(alate):
    cluster = alate.start_cluster(2, thread_count=1)
    repl = start_repl(cluster)
    repl.evaluate("(define parent (self)) (define lost (await (async 'n1 (lambda () (box 0)))))")
    cluster.kill_node("n1")
    wait_until(lambda: repl.evaluate("(nodes)") == "(n0)")
    assert repl.evaluate("""
        (guard (error ((node-down-error? error) (list (recv) (error-outcome error))))
          (job-result (job-submit 'sender (lambda () (send parent 'sent) (unbox lost)))))
        """) == "(sent unknown)", repl.get_errors()


def test_top_shows_the_state_progress_and_failure_of_jobs(alate, tmp_path):
    server = alate.start_node("server")
    repl = start_repl(server)
    submit_gated_job(repl, "pricing", tmp_path / "gate", "(parallel-map - (iota 4))")
    repl.evaluate("""(job-result (job-submit 'broken (lambda () (error "no price:" 'ibm))))""")
    rows = json.loads(server.run_client("top", "--by", "job", "--json").stdout)["job_states"]
    assert [(row["job"], row["state"], row["tasks_completed"], row["failure"]) for row in rows] == [
        ("pricing", "running", 4, ""), ("broken", "failed", 0, "no price: ibm")]
    assert "no price: ibm" in server.run_client("top", "--by", "job").stdout


def test_job_fails_if_a_file_of_its_child_cannot_be_flushed(alate):
    repl = alate.start_cluster(2).start_repl()
    assert repl.evaluate("""
        (define (write-unclosed path) (let ((port (open-output-file path))) (write 1 port) port))
        (define (write-to-full-disk) (write-unclosed "/dev/full"))
        (define (run-in-child node thunk)
          (let ((parent (self)))
            (spawn node (lambda () (thunk) (send parent 'returned)))
            (recv (message message))))
        (define (run-jobs name thunk)
          (map (lambda (node)
                 (job-submit (list name node) (lambda () (run-in-child node thunk)))
                 (guard (raised ((file-error? raised) 'file-error)) (job-result (list name node))))
               (nodes)))
        (define (ignore-errors thunk) (lambda () (guard (raised (#t #f)) (thunk))))
        (append (run-jobs 'unhandled write-to-full-disk)
                (run-jobs 'flush
                          (ignore-errors (lambda () (flush-output-port (write-to-full-disk)))))
                (run-jobs 'close (ignore-errors (lambda () (close-port (write-to-full-disk)))))
                (run-jobs 'task (ignore-errors (lambda () (await (async write-to-full-disk)))))
                (run-jobs 'written (lambda () (write-unclosed "/dev/null"))))""") == (
        "(file-error file-error" + " returned" * 8 + ")"), repl.get_errors()


def test_job_raises_if_an_unclosed_file_cannot_be_flushed(alate):
    repl = alate.start_cluster(2).start_repl()
    assert repl.evaluate("""
        (define (write-unclosed path) (let ((port (open-output-file path))) (write 1 port) port))
        (define (run-job name thunk)
          (job-submit name thunk)
          (guard (raised ((file-error? raised) 'file-error)) (job-result name)))
        (define (write-to-full-disk) (write-unclosed "/dev/full") 'returned)
        (list (run-job 'thunk write-to-full-disk)
              (run-job 'task (lambda () (await (async write-to-full-disk))))
              (run-job 'handled (lambda ()
                                  (guard (raised (#t 'handled))
                                    (flush-output-port (write-unclosed "/dev/full")))))
              (run-job 'written (lambda () (write-unclosed "/dev/null") 'returned)))""") == (
        "(file-error file-error handled returned)"), repl.get_errors()

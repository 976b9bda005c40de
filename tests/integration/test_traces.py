"""`trace-tasks`, `job-trace` and `alate top --by map`."""

import json
import re

import pytest

from harness import wait_until

PHASES = ["queued", "transferring", "compiling", "computing", "returning"]
DEFINITIONS = """
(define (sum-squares count)
  (do ((index 0 (+ index 1)) (total 0 (+ total (* index index)))) ((= index count) total)))
(define (price-trade index)
  (sum-squares 10000)
  (when (= index 7) (sleep 1.2))
  index)
(define (price-book index) (parallel-sum sum-squares (iota 3)))
(define (get-field name alist) (cdr (assq name alist)))
"""


def parse_phases(text):
    rows = re.findall(r"; +(\w+) .* ([\d.]+) ms in all", text)
    return {name: float(total) for name, total in rows}


@pytest.mark.parametrize("options", [[], ["--nodes", "2"]])
def test_trace_shows_the_phases_and_the_slowest_task(alate, options):
    result = alate.run_program(
        DEFINITIONS + "(write (trace-tasks (parallel-sum price-trade (iota 10))))", *options)
    assert result.stdout == "45"
    assert re.search(r"; Map of price-trade at \S+:\d+: 10 tasks", result.stderr)
    phases = parse_phases(result.stderr)
    assert list(phases) == PHASES
    assert phases["computing"] >= 1200 and phases["queued"] > 0
    assert re.search(r"slowest tasks: .*index 7 on \S+ \(\d{4,}", result.stderr)


def test_trace_includes_nested_maps_and_returns_every_value(alate):
    result = alate.run_program(DEFINITIONS + """
        (write (call-with-values (lambda () (trace-tasks (values 1 2))) list))
        (trace-tasks (await (async (lambda () (parallel-map (idempotent price-book) (iota 4))))))
        """, "--nodes", "2")
    assert result.stdout == "(1 2)"
    assert re.search(r"of price-book at \S+ in tasks of depth 1: \d+ tasks", result.stderr)
    assert re.search(r"; \d+ maps of sum-squares at \S+ in tasks of depth 2", result.stderr)
    assert result.stderr.count("; No map has ended\n") == 1


def test_trace_of_a_job_survives_a_restart_and_is_listed_with_slow_maps(alate):
    cluster = alate.start_cluster(2)
    repl = cluster.start_repl("--user", "alice")
    repl.evaluate(DEFINITIONS + """
        (job-result (job-submit 'empty list))
        (job-result (job-submit 'risk (lambda ()
                                        (parallel-map price-book '(0 1))
                                        (parallel-map price-trade (iota 10)))))
        (define trace (job-trace 'risk))""")
    assert repl.evaluate("(get-field 'maps (job-trace 'empty))") == "()"
    assert repl.evaluate("(map car trace)").strip("()").split() == [
        "map-count", "task-count", "elapsed", *PHASES, "slowest-tasks", "maps"]
    assert repl.evaluate("""
        (list (get-field 'task-count trace) (>= (get-field 'computing trace) 1.2)
              (and (memv 7 (map (lambda (task) (get-field 'index task))
                                (get-field 'slowest-tasks trace)))
                   #t)
              (map (lambda (map) (get-field 'depth map)) (get-field 'maps trace)))
        """) == "(12 #t #t (0 0 1))"
    assert repl.evaluate("(guard (error (#t 'raised)) (job-trace 'absent))") == "raised"

    def list_slow_maps():
        rows = json.loads(cluster.run_client("top", "--by", "map", "--json").stdout)["maps"]
        return {(row["user"], row["job"], row["state"], row["procedure"].split()[0])
                for row in rows}

    repl.evaluate("(define (wait-for-ever index) (recv))"
                  "(define caller (spawn (lambda () (parallel-map wait-for-ever '(0)))))")
    finished = ("alice", "risk", "done", "price-trade")
    wait_until(lambda: list_slow_maps() >= {finished, ("alice", "", "running", "wait-for-ever")})
    repl.evaluate("(kill caller)")
    wait_until(lambda: ("alice", "", "failed", "wait-for-ever") in list_slow_maps())
    assert "index 7 on" in cluster.run_client("top", "--by", "map").stdout

    runner = repl.evaluate("(get-field 'node (job-status 'risk))")
    cluster.restart_node(runner)
    wait_until(lambda: repl.evaluate("(guard (error (#t #f)) (equal? trace (job-trace 'risk)))")
               == "#t")

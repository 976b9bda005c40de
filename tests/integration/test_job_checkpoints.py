"""Jobs that resume from a checkpoint, on real clusters. The simulator tests the protocol."""

import signal

import pytest

from harness import REPOSITORY_ROOT, kill_processes, wait_until
from test_durable_datasets import start_golden_store
from testbed import send_signal

# The first half of a map's elements finish at once, and the others when the gate exists. Each
# element reports whether the gate existed, so one that a resumed job has repeated says #t.
DEFINITIONS = """
    (import (srfi 27))
    (define (get-field name field) (cdr (assq field (job-status name))))
    (define (wait-for-file path) (do () ((file-exists? path)) (sleep 0.02)))
    (define (wait-forever) (recv))
    (define (pass-gate index)
      (when (>= index 4) (wait-for-file gate-path))
      (file-exists? gate-path))
    (define (run-gated-map) (parallel-map pass-gate (iota 8)))
    (define (format-flags flags) (list->string (map (lambda (flag) (if flag #\\t #\\f)) flags)))
    (define (is-at-gate name)
      (let ((total (get-field name 'tasks-total)))
        (and (>= total 8) (= (get-field name 'tasks-completed) (- total 4)))))
    (define (get-flags name) (format-flags (car (job-result name))))
    (define-record-type trade (make-trade price) trade? (price trade-price set-trade-price!))
    (define scale (make-parameter 1))
"""
RESUMED_FLAGS = '"fffftttt"'
RESTARTED_FLAGS = '"tttttttt"'

# Each thunk returns (flags . value), and the value is that of an uninterrupted run.
RESUMABLE_JOBS = {
    "plain": "(lambda () (list (run-gated-map)))",
    "state": """(lambda ()
        (let ((table (make-hash-table)) (trade (make-trade 1)) (total 0) (counter (box 0))
              (port (open-output-string)) (prices (make-f64vector 100000 1.5)))
          (hash-table-set! table 'trade trade)
          (set! total (apply + (parallel-map square (iota 3))))
          (write 'before port)
          (let ((flags (parameterize ((scale 3))
                         (guard (error (#f 'unreached))
                           (dynamic-wind (lambda () (set-box! counter (+ (unbox counter) 1)))
                                         (lambda () (car (map (lambda (_) (run-gated-map)) '(1))))
                                         (lambda () (set-trade-price! trade (scale))))))))
            (write 'after port)
            (list flags total (unbox counter) (trade-price (hash-table-ref table 'trade))
                  (get-output-string port) (mean prices)))))""",
    "random": """(lambda ()
        (random-source-pseudo-randomize! default-random-source 1 2)
        (let* ((before (parallel-map (lambda (_) (random-real)) (iota 3)))
               (pairs (parallel-map (lambda (index) (cons (pass-gate index) (random-real)))
                                    (iota 8))))
          (list (map car pairs) before (map cdr pairs) (random-real)
                (parallel-map (lambda (_) (random-real)) (iota 3)))))""",
    "sum": """(lambda ()
        (let ((sum (parallel-sum (lambda (index)
                                   (list (map (lambda (other)
                                                (if (and (= other index) (pass-gate index)) 1 0))
                                              (iota 8))
                                         (/ 1.0 (+ index 3))))
                                 (iota 8))))
          (list (map positive? (car sum)) (cadr sum))))""",
    "datasets": """(lambda ()
        (let* ((held (dataset-ref '(shard 0)))
               (pairs (dataset-map (lambda (shard index) (cons (pass-gate index) (mean shard)))
                                   (map (lambda (index) (list 'shard (modulo index 2))) (iota 8))
                                   (iota 8))))
          (list (map car pairs) (map cdr pairs) (eq? held (dataset-ref '(shard 0))))))""",
    "large": """(lambda ()
        (let ((pairs (parallel-map (lambda (index)
                                     (cons (pass-gate index)
                                           (let ((prices (make-f64vector 50000 (inexact index))))
                                             (lambda () (mean prices)))))
                                   (iota 8))))
          (list (map car pairs) (map (lambda (pair) ((cdr pair))) pairs))))""",
    "output": """(lambda ()
        (display "<")
        (let* ((port (current-output-port))
               (flags (parallel-map (lambda (index)
                                      (display index)
                                      (let ((flag (pass-gate index))) (write index port) flag))
                                    (iota 8))))
          (write '> port)
          (list flags)))""",
    "exited": """(lambda ()
        (for-each (lambda (node) (spawn node list)) (nodes))
        (list (parallel-map (lambda (index) (spawn list) (pass-gate index)) (iota 8))))""",
}

# Each thunk, and a part of its obstacle.
OBSTRUCTED_JOBS = {
    "process": ("(spawn wait-forever) (run-gated-map)", "another process"),
    "remote": ("(for-each (lambda (node) (unless (eq? node (current-node)) "
               "(spawn node wait-forever))) (nodes)) (run-gated-map)", "another process"),
    "survivor": ("(parallel-map (lambda (_) (spawn wait-forever) #t) '(1)) (run-gated-map)",
                 "another process"),
    "task": ("(async wait-forever) (run-gated-map)", "unfinished task"),
    "pid": ("(let* ((pid (self)) (flags (run-gated-map))) (send pid flags) (recv))", "a pid"),
    "cell": ("(let ((first (box 0))) (parallel-map (lambda (index) (pass-gate (+ (unbox first) "
             "index))) (iota 8)))", "whose home is its node"),
    "message": ("(send (self) 'note) (let ((flags (run-gated-map))) (recv) flags)", "a message"),
    "gradient": ("(let ((flags #f)) (gradient (lambda (x) (set! flags (run-gated-map)) x) 1.0) "
                 "flags)", "gradient"),
    "monitor": ("(monitor-node (current-node)) (run-gated-map)", "link or monitor"),
}


PROGRAM = """
    (define-record-type position (make-position size) position? (size position-size))
    (define-syntax twice (syntax-rules () ((_ form) (* 2 form))))
    (define book (map make-position (iota 8)))
    (define (wait-for-file path) (do () ((file-exists? path)) (sleep 0.02)))
    (define gate-path (caddr (command-line)))
    (wait-for-file (cadr (command-line)))
    (define flags
      (parallel-map (lambda (position)
                      (when (>= (position-size position) 4) (wait-for-file gate-path))
                      (file-exists? gate-path))
                    book))
    (define (get-total) (twice (apply + (map position-size book))))
    (list flags (get-total))
"""
# The log has the number of an element's first attempt, and the result that of its last.
STREAM_JOB = """(lambda ()
    (let ((pairs (parallel-map (lambda (index)
                                 (let ((number (random-integer 1000000000)))
                                   (display (format "~a " number))
                                   (cons (pass-gate index) number)))
                               (iota 8))))
      (cons (map car pairs) (map cdr pairs))))"""


def start_jobs(cluster, tmp_path, thunks):
    """Runs each thunk as a job on n0, and returns a REPL. The maps use all nodes."""
    repl = cluster.start_repl()
    repl.evaluate(f"""(define gate-path "{tmp_path}/gate") {DEFINITIONS}
        (dataset-put! '(shard 0) (make-f64vector 50000 1.0))
        (dataset-put! '(shard 1) (make-f64vector 50000 2.0))""")
    cluster.run_client("drain", "n1", "n2")
    for name, thunk in thunks.items():
        repl.evaluate(f"""(job-submit '{name} ({"idempotent" if name == "marked" else "values"}
            (let ((thunk {thunk})) (lambda () (wait-for-file "{tmp_path}/start") (thunk)))))""")
    (tmp_path / "program.scm").write_text(PROGRAM)
    repl.evaluate(f"""(job-submit-file 'program "{tmp_path}/program.scm" "{tmp_path}/start"
                                       gate-path)""")
    cluster.run_client("undrain", "n1", "n2")
    assert {repl.evaluate(f"(get-field '{name} 'node)") for name in thunks} == {"n0"}, (
        repl.get_errors())
    (tmp_path / "start").touch()
    return repl


@pytest.mark.parametrize("fault", ["kill", "drain"])
def test_jobs_resume_with_their_state_results_and_log(cluster, tmp_path, fault):
    thunks = {**RESUMABLE_JOBS, "marked": RESUMABLE_JOBS["plain"], "stream": STREAM_JOB}
    obstructed_jobs = OBSTRUCTED_JOBS if fault == "kill" else {}
    repl = start_jobs(cluster, tmp_path, {
        **thunks,
        **{name: f"(lambda () (list (let () {body})))"
           for name, (body, _) in obstructed_jobs.items()}})
    names = [*thunks, "program"]
    for name in names:
        wait_until(lambda: repl.evaluate(f"(is-at-gate '{name})") == "#t")
    if fault == "kill":
        repl.evaluate("(define gate-time (current-second))")
        for name in names:
            wait_until(lambda: repl.evaluate(
                f"(> (or (get-field '{name} 'checkpoint-time) 0) gate-time)") == "#t", timeout=60)
        for name, (_, obstacle) in obstructed_jobs.items():
            wait_until(lambda: obstacle in repl.evaluate(
                f"(get-field '{name} 'checkpoint-obstacle)"))
        # The gate opens after the last step of n0, and before any job can start again.
        pids = [cluster.get_nodes()["n0"]["os_pid"]]
        send_signal(pids, signal.SIGSTOP)
        (tmp_path / "gate").touch()
        kill_processes(pids)
    else:
        cluster.run_client("drain", "n0")
        (tmp_path / "gate").touch()

    for name in names:
        assert repl.evaluate(f"""
            (cons (get-flags '{name})
                  (map (lambda (field) (get-field '{name} field))
                       '(run-count resume-count checkpoint-obstacle)))
            """) == f"({RESUMED_FLAGS} 2 1 #f)", name + repl.get_errors()
    for name, thunk in RESUMABLE_JOBS.items():
        assert repl.evaluate(f"(cdr (job-result '{name}))") == repl.evaluate(
            f"(cdr (job-result (job-submit '(again {name}) {thunk})))"), name
    assert repl.evaluate("(cdr (job-result 'program))") == "(56)"
    log = repl.evaluate("(job-log 'output)").strip('"')
    assert (log[0], sorted(log[1:-1]), log[-1]) == ("<", sorted("01234567" * 2), ">")
    assert (sorted(repl.evaluate("(job-log 'stream)").strip('"').split())
            == sorted(repl.evaluate("(cdr (job-result 'stream))").strip("()").split()))
    for name in obstructed_jobs:
        assert repl.evaluate(f"(get-flags '{name})") == RESTARTED_FLAGS, name
        if name != "survivor":  # Its first map has no obstacle, and so may have a checkpoint.
            assert repl.evaluate(f"(get-field '{name} 'resume-count)") == "0", name


def test_golden_checkpoint_resumes_only_under_its_wire_version(alate):
    directory = REPOSITORY_ROOT / "tests/golden"
    lines = (directory / "released_wire_versions.txt").read_text().splitlines()
    wire_version = dict(line.split()[:2] for line in lines)["0.4.0"]
    resume_count = int((directory / f"wire_{wire_version}_checkpoint.bin").exists())
    cluster = start_golden_store(alate, "stored_checkpoint_1_0.4.0.tar.xz")
    assert cluster.evaluate("""(load "tests/golden/stored_checkpoint.scm")
                               (finish-checkpointed-job!)""") == (
        f'((1.5 (0 1 4 9 16 25 36 49)) "log" {resume_count})')

"""A relative path in an unpinned task names a file of the client, whichever server runs it."""

import random
import subprocess

import pytest

from harness import DEFAULT_TIMEOUT, EXECUTABLE

# The servers' directory has other files with the first two names.
PATHS = ("price", "model/rates.scm", "only-on-client", "model")
OPERATIONS = (
    "(call-with-input-file {path} (lambda (port) (read-string 1000 port)))",
    "(with-input-from-file {path} read)",
    "(call-with-port (open-binary-input-file {path}) (lambda (port) (read-bytevector 1000 port)))",
    "(read-json {path})",
    "(read-npy {path})",
    "(table-column (read-csv {path}) 'price)",
    "(file-exists? {path})",
    "(directory-files {path})",
    "(begin (load {path}) (eval 'loaded))",
    "(begin (eval '(include {path})) (eval 'loaded))",
    "(eval 'rate (environment '(desk rates)))",
    "(delete-file {path})",
    "(write-json '({number}) {path})",
    "(write-npy '({number}) {path})",
    "(write-csv (make-table '((price . #({number} 1)))) {path})",
    "(with-output-to-file {path} (lambda () (write '(define loaded {number}))))",
    '(call-with-output-file {path} (lambda (port) (write-string "\\xFEFF;{number}" port)))',
    """(with-output-to-file "desk/rate.scm" (lambda () (write '(define rate {number}))))""",
)
# Each runs `thunk` in a process whose node the runtime has chosen.
CONTEXTS = (
    "(await (async thunk))",
    "(car (parallel-map (lambda (_) (thunk)) '(0)))",
    "(with-dataset 'rates (lambda (_) (thunk)))",
    "(await (async 'n0 (lambda () (await (async thunk)))))",
    "(await (async (lambda () (let ((parent (self))) (spawn (lambda () (send parent (thunk)))) "
    "(recv)))))",
    "(await (async (lambda () (migrate! (self) (if (eq? (current-node) 'n0) 'n1 'n0)) (thunk))))",
)


def write_files(directory, texts):
    for name, text in texts.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(text)


@pytest.fixture
def cluster(alate, tmp_path, monkeypatch):
    """Three servers in a directory of their own."""
    write_files(tmp_path, {"price": "90", "model/rates.scm": "(define loaded 0)",
                           "only-on-server": ""})
    monkeypatch.chdir(tmp_path)
    return alate.start_cluster(3)


def run_in_directory(runner, source):
    """Returns the output of `source` on a client whose current directory is new."""
    directory = runner.alate.create_path("client")
    write_files(directory, {
        "price": "105", "model/rates.scm": "(define loaded 7)", "desk/rate.scm": "(define rate 3)",
        "desk/rates.sld": """(define-library (desk rates) (import (scheme base)) (export rate)
                               (include "rate.scm"))"""})
    result = subprocess.run([EXECUTABLE, "eval", *runner.client_options, source], cwd=directory,
                            env=runner.alate.environment, capture_output=True, text=True,
                            timeout=DEFAULT_TIMEOUT)
    assert result.returncode == 0, result.stderr
    return result.stdout.strip()


def generate_program(seed, contexts):
    generator = random.Random(seed)
    steps = []
    for number in range(400):
        path = f'"{generator.choice(PATHS)}"'
        operation = generator.choice(OPERATIONS).format(path=path, number=number)
        steps.append(f"""
            (let ((thunk (lambda () (guard (raised (#t (list 'raised (file-error? raised))))
                                      (list {operation})))))
              (write {contexts[number % len(contexts)]})
              (newline))""")
    return "(dataset-put! 'rates 0)" + "".join(steps)


def test_random_file_operations_agree_with_those_on_the_client(cluster, alate):
    # A client that is alone runs a task itself. The seed selects the same operations.
    expected = run_in_directory(alate, generate_program(1, CONTEXTS[:1])).splitlines()
    assert sum("raised" not in line for line in expected) > 150
    assert run_in_directory(cluster, generate_program(1, CONTEXTS)).splitlines() == expected


def test_pinned_tasks_spawned_processes_and_absolute_paths_use_the_node(cluster):
    assert run_in_directory(cluster, """
        (define (has-server-files?) (file-exists? "only-on-server"))
        (define (ask-process node)
          (let ((parent (self))) (spawn node (lambda () (send parent (has-server-files?)))) (recv)))
        (list (await (async has-server-files?))
              (await (async 'n1 has-server-files?))
              (await (async (lambda () (await (async 'n1 has-server-files?)))))
              (ask-process 'n1)
              (await (async (lambda () (ask-process (current-node)))))
              (job-result (job-submit 'pinned (lambda () (await (async 'n1 has-server-files?)))))
              (await (async (lambda () (file-exists? "/proc/self/cwd/only-on-server")))))
        """) == "(#f #t #t #t #t #t #t)"


def test_relative_path_raises_without_a_client(cluster):
    operations = [operation.format(path='"no-such-file"', number=0) for operation in OPERATIONS
                  if "{path}" in operation] + ['(job-submit-file 1 "no-such-file")']
    thunks = " ".join(f"(lambda () {operation})" for operation in operations)
    output = run_in_directory(cluster, f"""
        (define (describe-error thunk)
          (guard (raised ((file-error? raised) (error-object-message raised))) (thunk) "none"))
        (define (list-errors) (map describe-error (list {thunks})))
        (define parent (self))
        (spawn-daemon 'n0 (lambda () (send parent (await (async list-errors)))))
        (for-each (lambda (message) (display message) (newline))
                  (append (recv)
                          (job-result (job-submit 'outermost list-errors))
                          (job-result (job-submit 'inner (lambda () (await (async list-errors)))))))
        """)
    assert ["use an absolute path" in line for line in output.splitlines()] == (
        [True] * 3 * len(operations)), output


def test_task_submits_a_program_of_the_client(cluster):
    assert run_in_directory(cluster, """
        (job-result (await (async (lambda () (job-submit-file 'report "price")))))""") == "105"


def test_output_that_a_task_leaves_open_is_in_the_file_when_it_returns(cluster):
    assert run_in_directory(cluster, """
        (every (lambda (number)
                 (await (async (lambda () (write number (open-output-file "number")))))
                 (eqv? number (call-with-input-file "number" read)))
               (iota 50))""") == "#t"


@pytest.mark.parametrize("operation, outcome", [
    ('(with-input-from-file "price" read)', "105"), ('(delete-file "price")', "unknown")])
def test_only_a_change_is_an_outside_effect(cluster, operation, outcome):
    """The node of the first attempt is killed after the operation."""
    marker = cluster.alate.create_path("first-attempt")
    client_source = f"""
        (define task
          (async (lambda ()
                   (let ((result {operation}))
                     (unless (file-exists? "{marker}") (display (current-node)) (newline) (recv))
                     result))))
        (guard (raised ((node-down-error? raised) (error-outcome raised))) (await task))"""
    directory = cluster.alate.create_path("client")
    write_files(directory, {"price": "105"})
    with subprocess.Popen([EXECUTABLE, "eval", *cluster.client_options, client_source], text=True,
                          cwd=directory, env=cluster.alate.environment,
                          stdout=subprocess.PIPE) as client:
        node = client.stdout.readline().strip()
        marker.touch()
        cluster.kill_node(node)
        assert client.communicate(timeout=DEFAULT_TIMEOUT)[0].strip() == outcome

"""Datasets on real disks and a real catalog: restarts, damaged files and a lost quorum."""

import os
import shutil
import signal
import tarfile

import pytest
from harness import REPOSITORY_ROOT, wait_until

PUT_DATASETS = """
(define-record-type position (make-position quantity) position? (quantity position-quantity))
(dataset-put! '(book large) (make-f64vector 200000 2.0))
(dataset-put! '(book small) 101.5)
(dataset-put! '(book pricer) (let ((held (make-position 3)))
                               (lambda (price) (* price (position-quantity held)))))
(dataset-put! '(book dropped) 1)
(dataset-drop! '(book dropped))"""
READ_DATASETS = """(list (with-dataset '(book large) mean)
                         (dataset-ref '(book small))
                         (with-dataset '(book pricer) (lambda (pricer) (pricer 5))))"""
EXPECTED_VALUES = "(2.0 101.5 15)"


def list_replicas(directory):
    return sorted(directory.glob("data/*/replicas/*"))


def start_machines(alate):
    cluster = alate.start_cluster(2, machine_count=3, thread_count=1)
    cluster.evaluate(PUT_DATASETS)
    wait_until(lambda: all([path.suffix for path in list_replicas(directory)] == [""]
                           for directory in cluster.directories))
    return cluster


def test_datasets_and_tombstones_survive_a_restart(alate):
    cluster = alate.start_cluster(2, thread_count=1)
    cluster.evaluate(PUT_DATASETS)
    cluster.machines[0].close()
    cluster.machines[0].start_nodes(2, int(cluster.address.split(":")[1]), "--threads=1")
    assert cluster.evaluate(READ_DATASETS) == EXPECTED_VALUES
    assert cluster.evaluate("(map cadr (datasets '(book)))") == "(large small pricer)"
    assert cluster.evaluate(
        "(guard (raised ((dataset-error? raised) 'refused)) (dataset-put! '(book dropped) 2))"
    ) == "refused"
    cluster.evaluate("(dataset-drop! '(book large))")
    wait_until(lambda: not list_replicas(cluster.directories[0]))


def test_error_of_an_unreadable_dataset_reaches_the_caller_of_a_task(alate):
    cluster = alate.start_cluster(2, thread_count=1)
    cluster.evaluate(PUT_DATASETS)
    cluster.machines[0].close()
    list_replicas(cluster.directories[0])[0].unlink()
    cluster.machines[0].start_nodes(2, int(cluster.address.split(":")[1]), "--threads=1")
    assert "(book large)" in cluster.evaluate("""
        (guard (raised ((and (dataset-error? raised) (node-down-error? raised))
                        (error-object-message raised)))
          (parallel-map dataset-ref '((book large))))""")


def start_golden_store(alate, archive_name):
    cluster = alate.start_cluster(1, thread_count=1)
    cluster.machines[0].close()
    shutil.rmtree(cluster.directories[0] / "data")
    with tarfile.open(REPOSITORY_ROOT / "tests/golden" / archive_name) as archive:
        archive.extractall(cluster.directories[0])
    cluster.machines[0].start_nodes(1, int(cluster.address.split(":")[1]), "--threads=1")
    return cluster


@pytest.mark.parametrize("archive_name",
                         ["stored_digests_1.tar.xz", "stored_digests_1_0.3.0.tar.xz",
                          "stored_digests_1_0.4.0.tar.xz"])
def test_stored_code_runs_and_stored_values_can_be_put_again(alate, archive_name):
    cluster = start_golden_store(alate, archive_name)
    assert cluster.evaluate("""(load "tests/golden/stored_digests.scm")
                               (check-golden-store)
                               'checked""", "--user=ann") == "checked"


@pytest.mark.parametrize("archive_name", ["store_1.tar.xz", "store_1_0.3.0.tar.xz"])
def test_a_store_of_format_1_opens(alate, archive_name):
    """The archive is a stopped store on which the user `ann` ran PUT_DATASETS and store_1.scm."""
    cluster = start_golden_store(alate, archive_name)
    assert cluster.evaluate(READ_DATASETS) == EXPECTED_VALUES
    assert cluster.evaluate("""
      (define (is-refused? thunk) (guard (raised (#t (not (node-down-error? raised)))) (thunk) #f))
      (dataset-put! 'input 20)
      (list (map cadr (datasets '(book)))
            (equal? (map cadr (datasets '(index))) (iota 1100))
            (is-refused? (lambda () (dataset-put! '(book dropped) 2)))
            (is-refused? (lambda () (dataset-put! '(book dropped) 1)))
            (is-refused? (lambda () (job-submit 'dropped list)))
            (job-result 'small) (job-log 'small)
            (mean (job-result 'large)) (string-length (job-log 'large))
            (guard (raised (#t (error-object-message raised))) (job-result 'raised))
            (cdr (assq 'state (job-status 'cancelled)))
            (job-result 'running))""") == (
        '((large small pricer) #t #t #f #t 42 "log" 3.0 3000 "no price" cancelled 21)')


def test_a_connected_client_finds_the_servers_after_all_have_crashed_and_restarted(alate):
    cluster = alate.start_cluster(24, thread_count=1)
    repl = cluster.start_repl()
    repl.evaluate("(dataset-put! 'price 42) #t")
    machine = cluster.machines[0]
    pids = machine.get_pids().values()
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in pids:
            os.kill(pid, signal_number)
    machine.close()
    machine.start_nodes(1, int(cluster.address.split(":")[1]), "--name-prefix=new")
    # Timing out the former servers two at a time would take 42 s.
    wait_until(lambda: repl.evaluate("(guard (raised (#t #f)) (nodes))") == "(new0)")
    assert repl.evaluate("(with-dataset 'price values)") == "42"


def test_damaged_replicas_are_never_served_and_are_repaired(alate):
    cluster = start_machines(alate)
    paths = [list_replicas(directory)[0] for directory in cluster.directories]
    content = paths[2].read_bytes()
    for name in ("a0", "b0"):
        cluster.kill_node(name)
    paths[0].write_bytes(content[:5000] + bytes(8) + content[5008:])
    paths[1].unlink()
    for name in ("a0", "b0"):
        cluster.restart_node(name)
    cluster.evaluate("(dataset-put! '(book large) (make-f64vector 200000 2.0) '(a0 b0))")
    assert cluster.evaluate(READ_DATASETS) == EXPECTED_VALUES
    wait_until(lambda: all(path.exists() and path.read_bytes() == content for path in paths))


def start_machines_and_list_quorum(alate):
    """Returns the address of one machine's server, and the pids of the other two machines."""
    cluster = start_machines(alate)
    wait_until(lambda: "3" in cluster.evaluate(
        "(map (lambda (node) (cdr (assq 'file-count (node-stats node)))) '(c0 c1))"))
    return (cluster.get_nodes()["c0"]["address"],
            [pid for machine in cluster.machines[:2] for pid in machine.get_pids().values()])


def start_machines_and_kill_quorum(alate):
    """Returns the address of a surviving server."""
    survivor, pids = start_machines_and_list_quorum(alate)
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    return survivor


def test_without_a_quorum_a_client_reads_datasets(alate):
    survivor = start_machines_and_kill_quorum(alate)
    assert alate.evaluate(READ_DATASETS, "--connect", survivor) == EXPECTED_VALUES
    wait_until(lambda: alate.evaluate("(nodes)", "--connect", survivor) == "(c0 c1)")
    assert alate.evaluate(READ_DATASETS, "--connect", survivor) == EXPECTED_VALUES


def test_while_a_quorum_is_silent_a_client_reads_the_value_or_raises_node_down(alate):
    survivor, pids = start_machines_and_list_quorum(alate)
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        wait_until(lambda: alate.evaluate("(nodes)", "--connect", survivor) == "(c0 c1)")
        assert alate.evaluate("""
          (guard (raised ((node-down-error? raised) 'node-down)) (dataset-ref '(book small)))""",
                              "--connect", survivor) in ("101.5", "node-down")
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGKILL)


def test_without_a_quorum_maps_work_and_no_name_is_denied(alate):
    survivor = start_machines_and_kill_quorum(alate)
    read_in_tasks = READ_DATASETS.replace("(dataset-ref '(book small))",
                                          "(with-dataset '(book small) values)")
    assert alate.evaluate(read_in_tasks, "--connect", survivor) == EXPECTED_VALUES
    assert alate.evaluate("""
      (parallel-map (lambda (operation) (guard (raised (#t (node-down-error? raised))) (operation)))
                    (list datasets
                          (lambda () (dataset-ref 'unknown))
                          (lambda () (dataset-put! 'new 1))))""",
                          "--connect", survivor) == "(#t #t #t)"


def test_a_failing_disk_raises_and_leaves_the_name_free(alate):
    cluster = alate.start_cluster(1, thread_count=1)
    cluster.evaluate(PUT_DATASETS)
    replica_directory = list_replicas(cluster.directories[0])[0].parent
    shutil.rmtree(replica_directory)
    replica_directory.write_text("not a directory")
    message = cluster.evaluate("""(guard (raised (#t (error-object-message raised)))
                                    (dataset-put! 'new (make-f64vector 1000 1.0)))""")
    assert "cannot store dataset new" in message and "Not a directory" in message
    replica_directory.unlink()
    assert cluster.evaluate(
        "(dataset-put! 'new (make-f64vector 1000 4.0)) (with-dataset 'new mean)") == "4.0"


def test_added_machines_take_holders_and_replicas_while_maps_run(alate):
    cluster = alate.start_cluster(1, machine_count=3, thread_count=1)
    repl = cluster.start_repl()
    repl.evaluate("""
        (define names (iota 20))
        (for-each (lambda (name) (dataset-put! name (make-f64vector 9000 (inexact name)))) names)
        (define (count-held node) (count (lambda (name) (memq node (dataset-nodes name))) names))
        """)
    for label in "de":
        cluster.add_machine(1, "--threads=1", "--name-prefix", label, "--machine", label)

    def is_balanced():
        assert repl.evaluate(
            "(apply + (map (lambda (name) (with-dataset name mean)) names))") == "190.0"
        holder_counts = repl.evaluate("(map count-held (nodes))").strip("()").split()
        replica_counts = [len(list_replicas(directory)) for directory in cluster.directories]
        return (all(6 <= int(count) <= 10 for count in holder_counts)
                and min(replica_counts) >= 9 and sum(replica_counts) == 60)

    wait_until(is_balanced, timeout=120)


def test_retired_prefix_stays_retired_after_a_restart(alate):
    cluster = alate.start_cluster(2, thread_count=1)
    cluster.evaluate(PUT_DATASETS + "(dataset-put! '(books 1) 1)")
    cluster.evaluate("(dataset-put! '(book other) 1) (dataset-drop! '(book other))", "--user=bob")
    assert "user bob has the name (book other)" in cluster.evaluate(
        "(guard (raised ((dataset-error? raised) (error-object-message raised)))"
        "  (dataset-retire! '(book)))")
    assert cluster.evaluate(READ_DATASETS) == EXPECTED_VALUES
    cluster.evaluate("(dataset-retire! '(book large))")
    wait_until(lambda: not list_replicas(cluster.directories[0]))
    cluster.machines[0].close()
    cluster.machines[0].start_nodes(2, int(cluster.address.split(":")[1]), "--threads=1")
    assert cluster.evaluate("(datasets)") == "((book small) (book pricer) (books 1))"
    assert "the prefix (book large) was retired" in cluster.evaluate(
        "(guard (raised ((dataset-error? raised) (error-object-message raised)))"
        "  (dataset-put! '(book large 2) 1))")


def test_retire_covers_whole_elements_and_rejects_other_prefixes(alate):
    assert alate.evaluate(r"""
        (define (classify thunk)
          (guard (raised ((limit-error? raised) 'limit)
                         ((dataset-error? raised) 'dataset)
                         ((error? raised) 'type))
            (thunk)
            'ok))
        (define prefix '("a) b" #\( |c d| (e . f) #(1) 6 7 8))
        (dataset-put! (append prefix '(9)) 1)
        (dataset-put! (append (take prefix 7) '(80)) 2)
        (list (map (lambda (prefix) (classify (lambda () (dataset-retire! prefix))))
                   (list '() 'a "a" '(a . b) (iota 9) (circular-list 1) (list car)
                         (list (make-string 2000 #\a)) '(unused) prefix prefix))
              (classify (lambda () (dataset-put! prefix 1)))
              (map last (datasets)))""") == (
        "((type type type type type type type limit dataset ok ok) dataset (80))")


def test_evicted_datasets_keep_the_identity_of_their_parts(alate):
    cluster = alate.start_cluster(1, "--max-memory", "64M")
    assert cluster.evaluate("""
        (define (put-shard index)
          (dataset-put! index (list (list 'part index) (make-f64vector 250000 (inexact index)))))
        (for-each put-shard (iota 40))
        (define parts (map (lambda (index) (car (dataset-ref index))) (iota 40)))
        (define (has-part? index part) (with-dataset index (lambda (shard) (eq? (car shard) part))))
        (define (add-nested-shard shard index)
          (+ (cadar shard) (with-dataset (- 39 index) cadar)))
        (list (every has-part? (iota 40) parts)
              (delete-duplicates (dataset-map add-nested-shard (iota 40) (iota 40)))
              (fold + 0 (parallel-map (lambda (index) (cadar (dataset-ref index))) (iota 40))))
        """) == "(#t (39) 780)"

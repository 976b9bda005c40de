"""`alate backup` and `alate restore` on real disks. tests/unit/cluster/storage has more faults."""

import tarfile

from harness import REPOSITORY_ROOT, wait_until

STORE_VALUES = """
    (dataset-put! '(book large) (make-f64vector 200000 2.0))
    (dataset-put! '(book pricer) (lambda (price) (* 3 price)))
    (dataset-put! '(book dropped) 1)
    (dataset-drop! '(book dropped))
    (dataset-put! '(ticks 1) 1)
    (dataset-retire! '(ticks))
    (job-result (job-submit 'ended (lambda () (display "log") (iota 5000))))
    (job-submit 'running (lambda () (sleep 1000)))
    (job-submit 'repeatable
                (idempotent (lambda ()
                              (let loop ()
                                (if (null? (datasets '(signal)))
                                    (begin (sleep 0.1) (loop))
                                    'rerun)))))"""


def check_restored_values(cluster):
    assert cluster.evaluate("""
        (define (is-refused? name)
          (guard (raised ((dataset-error? raised) #t)) (dataset-put! name 2) #f))
        (dataset-put! '(signal) #t)
        (dataset-put! '(book added) 1)
        (list (with-dataset '(book large) mean)
              (with-dataset '(book pricer) (lambda (pricer) (pricer 5)))
              (map cadr (datasets '(book)))
              (map is-refused? '((book dropped) (ticks 2)))
              (length (job-result 'ended))
              (job-log 'ended)
              (cdr (assq 'state (job-status 'running)))
              (job-result 'repeatable))""") == (
        '(2.0 15 (large pricer added) (#t #t) 5000 "log" failed rerun)')


def test_restore_has_every_put_from_before_a_backup_under_load_and_faults(alate):
    source = alate.start_cluster(1, machine_count=4, thread_count=1)
    directory = alate.create_path("backup")
    source.evaluate(STORE_VALUES)
    writer = source.start_repl()
    writer.send_input("""
        (define (put-shard index)
          (guard (raised ((node-down-error? raised) (sleep 0.1) (put-shard index)))
            (dataset-put! (list 'shard index) (make-f64vector 3000 (inexact index)))))
        (do ((index 0 (+ index 1))) (#f)
          (put-shard index)
          (when (= index 30) (display "started\\n") (flush-output-port))
          (sleep 0.01))""")
    assert writer.read_line() == "started"
    source.run_client("backup", directory)
    copied_files = {path: path.stat().st_mtime_ns for path in directory.glob("files/*")}
    assert copied_files
    source.kill_node("d0")
    source.run_client("backup", directory)
    assert copied_files == {path: path.stat().st_mtime_ns for path in copied_files}
    writer.process.kill()
    source.stop()

    target = alate.start_cluster(2, machine_count=3, thread_count=1)
    restore = alate.start_process("restore", directory, *target.client_options)
    wait_until(lambda: any(target.directories[0].glob("data/*/replicas/*")), 90, 0.01)
    target.kill_node("c0")
    assert restore.wait(120) == 0, restore.stderr.read()
    check_restored_values(target)
    assert target.evaluate("""
        (let ((names (datasets '(shard))))
          (and (> (length names) 30)
               (equal? (dataset-map mean names) (iota (length names) 0.))))""") == "#t"
    result = target.run_client("restore", directory, check=False)
    assert result.returncode == 1 and "not empty" in result.stderr
    result = target.run_client("backup", directory, check=False)
    assert result.returncode == 1 and "another cluster" in result.stderr


def test_golden_backup_restores(alate):
    """It has STORE_VALUES, in the first format of a backup."""
    with tarfile.open(REPOSITORY_ROOT / "tests/golden/backup_1.tar.xz") as archive:
        archive.extractall(alate.directory)
    cluster = alate.start_cluster(1, thread_count=1)
    cluster.run_client("restore", alate.directory / "backup")
    check_restored_values(cluster)


def test_other_directories_are_refused(alate):
    directory = alate.create_path("documents")
    (directory / "files").mkdir(parents=True)
    address = f"127.0.0.1:{alate.allocate_ports()}"
    for command in ("backup", "restore"):
        result = alate.run_command(command, directory, "--connect", address, check=False)
        assert result.returncode == 1 and "has no backup" in result.stderr
    assert [path.name for path in directory.iterdir()] == ["files"]

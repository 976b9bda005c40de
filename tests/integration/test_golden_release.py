"""A store and a backup that the executable of commit 22b6b8a9 has written."""

import tarfile

from harness import REPOSITORY_ROOT
from test_durable_datasets import start_golden_store


def check_golden_store(cluster, job_outcome):
    assert cluster.evaluate('(load "tests/golden/stored_procedures.scm") (check-golden-store)',
                            "--user=ann") == (
        "(((holdings states) #t #t #t) (24.0 (8.0 6.0)) 23416728348467685 6.0 (24.0 (8.0 6.0)) "
        f'23416728348467685 ((ticks "new" 1)) retired {job_outcome})')


def test_store_opens_whole(alate):
    check_golden_store(start_golden_store(alate, "store_1_22b6b8a9.tar.xz"),
                       "(1.5 (0 1 4 9 16 25 36 49))")


def test_backup_restores_whole(alate):
    with tarfile.open(REPOSITORY_ROOT / "tests/golden/backup_1_22b6b8a9.tar.xz") as archive:
        archive.extractall(alate.directory)
    cluster = alate.start_cluster(1, thread_count=1)
    cluster.run_client("restore", alate.directory / "backup")
    check_golden_store(cluster, "failed")  # The running job was not `idempotent`.

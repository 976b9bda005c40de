"""Services (docs/services.md) on real processes; tests/faults checks their histories."""

import pytest

from harness import wait_until
from test_durable_datasets import start_golden_store

START_TOTALS = """
(service-start! 'totals 0 (lambda (key total amount) (values (+ total amount) (+ total amount))))
"""
SEND_TO_ALL_KEYS = "(for-each (lambda (key) (service-send 'totals key 1)) (iota 5000))"
SUM_TOTALS = "(service-sum 'totals (lambda (key total) total))"
# The feeder replies with the number of its sends, once they are durable.
START_FEEDER = f"""
(define feeder
  (spawn-link (lambda ()
                (let loop ((count 5000))
                  {SEND_TO_ALL_KEYS}
                  (recv (('call from 'stop) (service-flush 'totals) (reply from count))
                        (after 0.05 (loop (+ count 5000))))))))
"""


def count_loaded_shards(cluster, name):
    return cluster.read_log(name).count("event=shard_loaded")


def test_a_lone_client_keeps_a_service_in_memory(alate):
    assert alate.evaluate(START_TOTALS + SEND_TO_ALL_KEYS + SUM_TOTALS) == "5000"


def test_a_client_flushes_at_its_exit_and_reports_a_handler_error(cluster):
    cluster.run_program(START_TOTALS + SEND_TO_ALL_KEYS)
    cluster.run_program(SEND_TO_ALL_KEYS + "(exit 0)")
    assert cluster.evaluate(SUM_TOTALS) == "10000"
    result = cluster.run_program("(service-send 'totals 0 'word)", check=False)
    assert result.returncode != 0 and "word" in result.stderr


def test_only_its_user_changes_a_service(cluster):
    cluster.evaluate(START_TOTALS, "--user=ann")
    assert cluster.evaluate("(service-call 'totals 0 1)", "--user=bob") == "1"
    result = cluster.run_client("eval", "--user=bob", "(service-drop! 'totals)", check=False)
    assert "belongs to the user ann" in result.stderr


def test_states_survive_a_restart(alate):
    cluster = alate.start_cluster(2, thread_count=1)
    cluster.evaluate(START_TOTALS + SEND_TO_ALL_KEYS)
    cluster.machines[0].close()
    cluster.machines[0].start_nodes(2, int(cluster.address.split(":")[1]), "--threads=1")
    assert cluster.evaluate(SEND_TO_ALL_KEYS + SUM_TOTALS) == "10000"


def test_each_send_is_applied_once_through_a_crash_and_a_drain(alate):
    cluster = alate.start_cluster(1, machine_count=4, thread_count=1)
    repl = cluster.start_repl()
    repl.evaluate(START_TOTALS + START_FEEDER)
    wait_until(lambda: all(count_loaded_shards(cluster, name) for name in ("c0", "d0")))
    cluster.kill_node("d0")
    cluster.run_client("drain", "c0")
    assert repl.evaluate(f"(let ((count (call feeder 'stop))) (- count {SUM_TOTALS}))") == "0"


def test_an_ephemeral_server_sends_but_owns_no_shard(alate):
    cluster = alate.start_cluster(1, thread_count=1)
    server = alate.start_node("spot", "--ephemeral", "--join", cluster.address)
    wait_until(lambda: "spot" in cluster.evaluate("(nodes)"))
    assert cluster.evaluate(
        f"{START_TOTALS} (await (async 'spot (lambda () {SEND_TO_ALL_KEYS} {SUM_TOTALS})))"
    ) == "5000"
    assert "event=shard_loaded" not in server.log_path.read_text()


def test_a_backup_under_load_restores_the_confirmed_sends(alate):
    source, target = (alate.start_cluster(1, thread_count=1) for _ in range(2))
    directory = alate.create_path("backup")
    repl = source.start_repl()
    repl.evaluate(START_TOTALS + SEND_TO_ALL_KEYS + "(service-flush 'totals)" + START_FEEDER)
    source.run_client("backup", directory)
    sent_count = int(repl.evaluate("(call feeder 'stop)"))
    target.run_client("restore", directory)
    restored_count = int(target.evaluate(SUM_TOTALS))
    assert 5000 <= restored_count <= 5000 + sent_count
    assert int(target.evaluate(SEND_TO_ALL_KEYS + SUM_TOTALS)) == restored_count + 5000


@pytest.mark.parametrize("archive_name",
                         ["stored_services_1.tar.xz", "stored_services_1_0.4.0.tar.xz"])
def test_a_store_of_format_1_opens(alate, archive_name):
    cluster = start_golden_store(alate, archive_name)
    assert cluster.evaluate('(load "tests/golden/stored_services.scm") (check-golden-service)') == (
        "((holdings states) #t #t #t)")

# A program that sends a message to a live, reachable daemon and exits with
# status 0 and no error output has delivered it, also if the daemon has migrated earlier.
# case: severity=1
from harness import IS_CONTROL, Cluster, check_equal, wait_until

PROGRAM_COUNT = 10

cluster = Cluster()
client = cluster.connect_client()
client.run_setup("""
  (define (record-messages messages)
    (recv (('call from _) (reply from (sort messages <)) (record-messages messages))
          (message (record-messages (cons message messages)))))
  (define ledger (spawn-daemon 'a0 (lambda () (register! 'ledger (self)) (record-messages '()))))
  (call ledger 'list)""")
if not IS_CONTROL:
    client.run_setup("(migrate! ledger 'b0) (migrate! ledger 'c0) (sleep 1)")

confirmed_indexes = []
for index in range(PROGRAM_COUNT):
    result = cluster.run_command("eval", f"(send (whereis 'ledger 'a0) {index})")
    if result.returncode == 0 and not result.stdout:
        confirmed_indexes.append(index)


def list_missing_indexes() -> list[int]:
    received = client.evaluate_source("(call ledger 'list)").strip("()").split()
    return [index for index in confirmed_indexes if str(index) not in received]


wait_until(lambda: not list_missing_indexes(), 5)
check_equal("the messages that were neither received nor reported", [], list_missing_indexes())

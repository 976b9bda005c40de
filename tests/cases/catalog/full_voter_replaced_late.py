# A voter whose disk is full is replaced by the spare machine about 30 s after it has stopped.
# case: timeout=130 severity=3
import contextlib
import json

from harness import IS_CONTROL, Cluster, check_condition, wait_until
from tmpfs_disk import mount_tmpfs

cluster = Cluster("abcd", has_namespaces=True)


def list_members() -> list[dict[str, str]]:
    return cluster._groups["d"].get_status()["catalog"]["members"]


def read_store_id(machine: str) -> int:
    identity = json.loads((cluster._directories[machine] / "data/identity.json").read_text())
    return identity["content"]["store_id"]


def is_spare_a_voter() -> bool:
    return any(member["machine"] == "d" and member["role"] != "learner"
               for member in list_members())


# Among equal candidates, the lower store id is preferred.
voter = min("abc", key=read_store_id)
while read_store_id("d") < read_store_id(voter):
    cluster.stop_machines("d")
    cluster.start_machines("d", is_empty=True)
cluster.stop_machines("abcd")

mounted_directory = mount_tmpfs(cluster, voter, "size=320m", has_data=True)
cluster.start_machines("abcd")


def fill_disk() -> None:
    path = mounted_directory / "filler"
    with contextlib.suppress(OSError), path.open("ab", 0) as filler:
        while True:
            filler.write(bytes(1 << 20))


if IS_CONTROL:
    cluster.kill_machines(voter)
else:
    fill_disk()
    cluster.connect_client().run_setup("""
      (do ((index 0 (+ index 1))) ((= index 400))
        (capture-error (dataset-put! index (make-f64vector 200 1.0))))""")
check_condition(
    wait_until(lambda: is_spare_a_voter() or not IS_CONTROL and sum(
        member["up"] and member["role"] != "learner" for member in list_members()) == 3, 60),
    "three running voters within 60 s", list_members())

# The defragmentation that docs/operations.md prescribes "on each member in turn" succeeds,
# also with two machines, where one member is a learner. The case also passes if that section has a
# separate procedure for a learner.
# case: severity=3
import subprocess
from pathlib import Path

from harness import ALATE, IS_CONTROL, Cluster, check_equal

section = Path("docs/operations.md").read_text().partition("### A full catalog")[2].split("\n#")[0]
cluster = Cluster("abc" if IS_CONTROL else "ab", has_namespaces=True)
for member in cluster._groups["a"].get_status()["catalog"]["members"]:
    if member["role"] == "learner" and "learner" in section:
        continue
    result = subprocess.run(
        [Path(ALATE).with_name("alate-etcdctl"), "--endpoints", "unix://client:0",
         "--command-timeout", "10m", "defrag"],
        cwd=cluster._directories[member["machine"]] / "sockets", capture_output=True, text=True)
    check_equal(f"exit status on the {member['role']} {result.stderr.splitlines()[-1:]}", 0,
                result.returncode)

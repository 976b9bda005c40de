# After the change of secret in docs/security.md (stop every node, replace the file, start
# them again), the old secret runs no code, also if `cluster restart` starts the nodes. The command
# may instead fail.
# case: severity=1
import os
import secrets
import subprocess
from pathlib import Path

from harness import IS_CONTROL, Cluster, check_condition, write_file

cluster = Cluster("a", has_namespaces=True)
secret_path = Path(os.environ["ALATE_SECRET_FILE"])
old_secret_path = write_file("old_secret", "")
old_secret_path.write_bytes(secret_path.read_bytes())
cluster._groups["a"].close()
secret_path.write_text(secrets.token_hex(32))
if IS_CONTROL:
    cluster.stop_machines("a")
    cluster.start_machines("a")
else:
    try:
        cluster.restart_node("a0")
    except subprocess.CalledProcessError:
        raise SystemExit(0)

SOURCE = "(await (async 'a0 (lambda () (* 6 7))))"
print("with the new secret:", cluster.run_command("eval", SOURCE).stdout.strip())
result = cluster.run_command("eval", SOURCE, "--secret-file", old_secret_path)
check_condition(result.returncode != 0, "a client with the old secret is refused", result.stdout)

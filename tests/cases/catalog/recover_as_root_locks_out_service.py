# The service runs as a dynamic user, so only root can run `cluster recover` on its
# stopped directory. The service then starts and has its data. The command may instead fail and
# change nothing. The case needs root, and passes without it.
# case: severity=2
import os
import shutil
import time
from pathlib import Path

from harness import ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_equal, run_alate
import harness

SERVICE_USER_ID = 65534

if os.geteuid() != 0:
    raise SystemExit(0)
for path in Path(ALATE).parent.glob("alate*"):
    if path.name in ("alate", "alate-etcd", "alate-etcdctl"):
        shutil.copy(path, TEMPORARY_DIRECTORY)
harness.ALATE = str(TEMPORARY_DIRECTORY / "alate")
TEMPORARY_DIRECTORY.parent.chmod(0o755)
for path in (TEMPORARY_DIRECTORY, os.environ["ALATE_SECRET_FILE"]):
    os.chown(path, SERVICE_USER_ID, SERVICE_USER_ID)
service_prefix = ["setpriv", f"--reuid={SERVICE_USER_ID}", f"--regid={SERVICE_USER_ID}",
                  "--clear-groups"]
port = Cluster("")._base_port
directory_option = f"--dir={TEMPORARY_DIRECTORY / 'state'}"


def evaluate_in_service(source: str) -> str:
    """Starts the machine, evaluates `source`, and stops it. Returns the output or the error."""
    try:
        result = run_alate("cluster", "start", "--nodes=1", "--threads=2", f"--base-port={port}",
                           directory_option, prefix=service_prefix)
        if result.returncode == 0:
            result = run_alate("eval", source, f"--connect=127.0.0.1:{port}")
            time.sleep(1)
        return result.stdout.strip()
    finally:
        run_alate("cluster", "stop", directory_option, prefix=service_prefix)


check_equal("result of the put", "42", evaluate_in_service("(dataset-put! 'prices 42) 42"))
run_alate("cluster", "recover", directory_option, prefix=service_prefix if IS_CONTROL else [])
check_equal("dataset after the recovery", "42", evaluate_in_service("(dataset-ref 'prices)"))

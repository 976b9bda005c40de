# Writes resume when space returns. After the disk of a server's log has been full
# for a moment, a daemon on that server can call `display` again.
# case: severity=2
import atexit
import contextlib
import subprocess
import time
from pathlib import Path

from harness import IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_equal

DISPLAY_SOURCE = """
(call (spawn-daemon 'a0 (lambda ()
                          (recv (('call from _)
                                 (reply from (capture-error (display (make-string 8000 #\\x))
                                                            'written))))))
      'run)"""

cluster = Cluster("", has_namespaces=True)
address, prefix = cluster._network.add_host("a")
directory = TEMPORARY_DIRECTORY / "a"
directory.mkdir()
mount_holder = subprocess.Popen(
    [*prefix, "unshare", "--mount", "sh", "-ec",
     'mount -t tmpfs -o size=200m,mode=700 tmpfs "$0"; echo; exec cat', directory],
    stdin=subprocess.PIPE, stdout=subprocess.PIPE)
atexit.register(mount_holder.kill)
assert mount_holder.stdout and mount_holder.stdout.readline()
cluster._hosts["a"] = (address, ["nsenter", f"--target={mount_holder.pid}", "--user", "--net",
                                 "--mount", "--preserve-credentials"])
cluster._ports["a"] = cluster._base_port
cluster._directories["a"] = directory
cluster.start_machines("a")
client = cluster.connect_client()
check_equal("result before the disk is full", "written", client.evaluate_source(DISPLAY_SOURCE))

if not IS_CONTROL:
    filler_path = Path(f"/proc/{mount_holder.pid}/root{directory}/filler")
    with contextlib.suppress(OSError), filler_path.open("ab", 0) as filler:
        while True:
            filler.write(bytes(1 << 20))
    client.evaluate_source(DISPLAY_SOURCE)
    filler_path.unlink()
time.sleep(5)
check_equal("result after space has returned", "written", client.evaluate_source(DISPLAY_SOURCE))

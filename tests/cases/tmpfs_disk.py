"""Gives a machine of a cluster with namespaces a small disk."""

import atexit
import subprocess
from pathlib import Path

from harness import Cluster


def mount_tmpfs(cluster: Cluster, machine: str, options: str, has_data: bool = False) -> Path:
    """Mounts a tmpfs over the directory of the stopped `machine`, and returns a path to it."""
    address, prefix = cluster._hosts[machine]
    directory = cluster._directories[machine]
    copy_command = 'cp -a data "$0"; ' if has_data else ""
    mount_holder = subprocess.Popen(
        [*prefix, "unshare", "--mount", "sh", "-ec",
         f'cd "$0"; mount -t tmpfs -o {options},mode=700 tmpfs "$0"; {copy_command}echo; exec cat',
         directory], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    atexit.register(mount_holder.kill)
    assert mount_holder.stdout and mount_holder.stdout.readline()
    cluster._hosts[machine] = (address, ["nsenter", f"--target={mount_holder.pid}", "--user",
                                         "--net", "--mount", "--preserve-credentials"])
    return Path(f"/proc/{mount_holder.pid}/root{directory}")

# MEM7, MEM4, TASK14 (docs/memory.md, docs/tasks.md): a map needs memory only for its running tasks,
# work that arrives too fast waits, and a main process gets a catchable limit error first. Each of
# 64 tasks opens one file of 24 MB by a relative path, reads a byte and closes it. The client, with
# --max-memory=256M, grows to over 400 MiB, and its evaluation is stopped with `memory-limit`, which
# `guard` does not catch. In the control the tasks use the absolute path.
# Cause (read in the code): call_on_client (src/builtins/ports/client_files.cpp) starts a process on
# the client for each request at once, and each reads a whole copy into the client's share. A task
# that waits for its copy takes no memory, so all tasks start.
# case: severity=2
import os

from harness import ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, Client, Cluster, check_condition

file_path = TEMPORARY_DIRECTORY / "prices.bin"
file_path.write_bytes(os.urandom(24_000_000))
cluster = Cluster("ab", max_memory="2G")
client = Client(["env", "-C", str(TEMPORARY_DIRECTORY), ALATE, "repl", "--threads=2",
                 "--max-memory=256M", "--connect", cluster._get_addresses("ab")])
output = client.evaluate_source(f"""
  (define (read-first-byte _)
    (call-with-port (open-binary-input-file "{file_path if IS_CONTROL else file_path.name}")
                    read-u8))
  (guard (raised ((limit-error? raised) 'limit-error))
    (length (parallel-map read-first-byte (iota 64))))""", timeout=45)
check_condition(output == "64", "64 results", output)

# A client of commit 379b0b0, whose wire version is 3, either runs a closure on a server of
# this build or is refused with a message about the wire version.
#
# PREVIOUS_ALATE is the executable of that commit. Without it, the case only checks that the golden
# encoding of wire version 3 is that of the commit for as long as the wire version is 3.
# case: severity=2

import os
import re
import subprocess
from pathlib import Path

from harness import ALATE, IS_CONTROL, Cluster, check_condition

GOLDEN_PATH = "tests/golden/wire_3_values.bin"
GOLDEN_SIZE = 21142
SOURCE = "(call (spawn 'a0 (lambda () (recv (('call from _) (reply from 42))))) 'run 10)"

client_executable = ALATE if IS_CONTROL else os.environ.get("PREVIOUS_ALATE")
if client_executable:
    cluster = Cluster("a", has_namespaces=True)
    output = subprocess.run(
        [*cluster._hosts["x"][1], client_executable, "eval", "--connect",
         cluster._get_addresses("a"), SOURCE],
        text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT).stdout.strip()
    check_condition(output == "42" or "version" in output,
                    "42, or a refusal that names the versions",
                    output)
else:
    version = re.search(r"kWireVersion = (\d+)", Path("src/net/routed_frame.h").read_text())[1]
    size = Path(GOLDEN_PATH).stat().st_size if version == "3" else GOLDEN_SIZE
    check_condition(size == GOLDEN_SIZE,
                    f"a new wire version, or {GOLDEN_SIZE} bytes in {GOLDEN_PATH}",
                    f"wire version {version} and {size} bytes")

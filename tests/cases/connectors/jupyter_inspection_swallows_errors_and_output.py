# FAIL9 and PY7 (docs/processes.md, docs/repl.md): the crash of a linked process is reported. It
# crashes between two cells, and the analyst asks for help on a name (Shift-Tab, or any cursor
# movement with JupyterLab's contextual help). The report becomes a part of the tooltip, and no cell
# shows it. The same happens to what any process prints during an inspection.
# Cause (read in the code): AlateKernel.do_inspect (tools/jupyter/alate_kernel.py) evaluates `help`
# as a cell, and collects all of the client's output until the reply.
# The control does not inspect.
# case: severity=3
import os
import subprocess
from pathlib import Path

from harness import ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, check_condition

KERNEL_PATH = Path("tools/jupyter/alate_kernel.py")
# The kernel's interpreter has the Jupyter packages.
PYTHON = KERNEL_PATH.read_text().partition("\n")[0].removeprefix("#!")
os.environ["JUPYTER_DATA_DIR"] = str(TEMPORARY_DIRECTORY)
subprocess.run([PYTHON, KERNEL_PATH, "install", "--alate", ALATE], check=True)
result = subprocess.run([PYTHON, "-c", f"""
import time
from jupyter_client.manager import start_new_kernel
manager, client = start_new_kernel(kernel_name="alate")
try:
    client.execute('(spawn-link (lambda () (sleep 0.5) (error "feed failed")))', reply=True)
    time.sleep(2)
    if not {IS_CONTROL}:
        client.inspect("mean", 1, reply=True)
    request_id = client.execute("(+ 1 2)")
    while True:
        message = client.get_iopub_msg(timeout=15)
        content = message["content"]
        print(content.get("text") or content.get("evalue") or "", end="")
        if (message["parent_header"].get("msg_id") == request_id
                and content.get("execution_state") == "idle"):
            break
finally:
    manager.shutdown_kernel(now=True)
"""], text=True, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, check=True)
check_condition("feed failed" in result.stdout, "the error in a cell", repr(result.stdout))

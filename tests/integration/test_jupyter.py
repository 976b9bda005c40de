"""The Jupyter kernel, installed as a user would and driven by the real Jupyter client."""

import subprocess
import sys

import pytest
from jupyter_client.manager import start_new_kernel

from harness import DEFAULT_TIMEOUT, EXECUTABLE, REPOSITORY_ROOT


@pytest.fixture
def kernel(alate, monkeypatch):
    monkeypatch.setenv("HOME", str(alate.directory))
    monkeypatch.setenv("JUPYTER_DATA_DIR", str(alate.directory / "jupyter"))
    subprocess.run([sys.executable, REPOSITORY_ROOT / "tools/jupyter/alate_kernel.py", "install",
                    "--alate", EXECUTABLE, "--nodes", "2", "--threads", "2"], check=True)
    manager, client = start_new_kernel(DEFAULT_TIMEOUT, kernel_name="alate")
    yield manager, client
    client.stop_channels()
    manager.shutdown_kernel()


def execute_cell(client, code, handle_message=lambda message: None):
    """Returns the content of the reply, the printed text and the MIME bundle of the result."""
    contents = []

    def record_message(message):
        contents.append(message["content"])
        handle_message(message)

    # With stop_on_error, ipykernel aborts any request that arrives just after a failed one.
    reply = client.execute_interactive(code, output_hook=record_message, stop_on_error=False,
                                       timeout=DEFAULT_TIMEOUT)
    bundle = next((content["data"] for content in contents if "data" in content), None)
    return reply["content"], "".join(content.get("text", "") for content in contents), bundle


def test_cells_show_output_values_tables_and_plots(kernel):
    _, client = kernel
    assert execute_cell(client, '(define (double x) (* x 2)) (display "λ")')[1:] == ("λ", None)
    assert execute_cell(client, "(parallel-map double '(1 2))")[2] == {"text/plain": "(2 4)"}
    assert execute_cell(client, "(eof-object? (read-line))")[2] == {"text/plain": "#t"}
    table = execute_cell(client, """(make-table '((name "<b>") (size 3)))""")[2]
    assert "<td>&lt;b&gt;</td><td>3</td>" in table["text/html"]
    plot = execute_cell(client, "(histogram->svg '(1 2 2 3))")[2]
    assert plot["image/svg+xml"].startswith("<svg")
    reply = execute_cell(client, "(double 'a)")[0]
    assert reply["status"] == "error" and "  at <cell 1>:1 in double" in reply["traceback"]
    assert client.complete("(doub", reply=True)["content"]["matches"] == ["double"]
    assert "(car pair)" in client.inspect("(car", reply=True)["content"]["data"]["text/plain"]


def test_interrupt_keeps_the_definitions(kernel):
    manager, client = kernel

    def interrupt_on_output(message):
        if message["msg_type"] == "stream":
            manager.interrupt_kernel()

    code = "(define x 5) (await (async (lambda () (newline) (let loop () (loop)))))"
    assert execute_cell(client, code, interrupt_on_output)[0]["evalue"] == "interrupted"
    assert execute_cell(client, "x")[2] == {"text/plain": "5"}


def test_a_background_process_writes_between_cells(kernel):
    _, client = kernel
    client.execute("""(spawn (lambda () (sleep 0.2) (display (make-string 1000000 #\\x))
                                        (display "end\\n")))""")
    text = ""
    while not text.endswith("end\n"):
        text += client.get_iopub_msg(timeout=DEFAULT_TIMEOUT)["content"].get("text", "")
    assert text == "x" * 1000000 + "end\n"

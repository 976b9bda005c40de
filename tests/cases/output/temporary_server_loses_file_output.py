# A write to a file port is applied at its home. If the port is still open when the
# program ends, the text reaches the file with `--nodes N` as it does on a lone client.
# case: severity=1
from harness import IS_CONTROL, TEMPORARY_DIRECTORY, check_condition, run_alate, wait_until

path = TEMPORARY_DIRECTORY / "shard.txt"
result = run_alate("eval", f"--nodes={0 if IS_CONTROL else 1}",
                   f'(await (async (lambda () (display "priced" (open-output-file "{path}")))))')
check_condition(result.returncode != 0 or wait_until(lambda: path.read_text() == "priced", 3),
                "the text 'priced' in the file, or an error",
                f"exit status 0 and the text {path.read_text()!r}")

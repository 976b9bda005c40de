# The exit status is 1 on an error. A program whose output cannot be written, because the
# device is full, must not exit with status 0.
# case: severity=1
import subprocess

from harness import ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, check_equal, write_file

OUTPUT_PATH = TEMPORARY_DIRECTORY / "report.csv" if IS_CONTROL else "/dev/full"
TABLE = "(make-table '((desk \"fx\" \"rates\") (pnl 10 20)))"


def run_program(source: str, stdout_path: object) -> int:
    with open(str(stdout_path), "w") as stdout:
        return subprocess.run([ALATE, "run", write_file("main.scm", source)],
                              stdout=stdout).returncode


def evaluate_expression(source: str) -> int:
    with open(OUTPUT_PATH, "w") as stdout:
        return subprocess.run([ALATE, "eval", source], stdout=stdout).returncode


exit_statuses = {
    "run, stdout": run_program(f"(write-csv {TABLE} (current-output-port))", OUTPUT_PATH),
    "eval, stdout": evaluate_expression("(+ 1 2)"),
    "port open at exit": run_program(f'(write-csv {TABLE} (open-output-file "{OUTPUT_PATH}"))',
                                     "/dev/null"),
}
check_equal("exit statuses", dict.fromkeys(exit_statuses, 0 if IS_CONTROL else 1), exit_statuses)

# FFI1: a library calls the `gamma` of an installed library of Greeks, and gets that one, not
# libm's, as in an executable. The control names the function get_gamma.
# case: severity=1 timeout=40
import subprocess

from harness import IS_CONTROL, TEMPORARY_DIRECTORY, check_equal, run_alate, write_file

NAME = "get_gamma" if IS_CONTROL else "gamma"


def compile_source(output_name: str, text: str, *options: str) -> None:
    subprocess.run(["gcc", "-O2", "-fno-builtin", "-fPIC", write_file("source.c", text),
                    "-o", output_name, "-L.", f"-Wl,-rpath,{TEMPORARY_DIRECTORY}", *options],
                   cwd=TEMPORARY_DIRECTORY, check=True)


compile_source("libgreeks.so", f"double {NAME}(double spot) {{ return 2 / spot; }}",
               "-shared", "-Wl,-Bsymbolic")
compile_source("librisk.so", f"""double {NAME}(double);
                                 double compute_risk(double spot) {{ return {NAME}(spot); }}""",
               "-shared", "-lgreeks", "-lm")
compile_source("reference", """double compute_risk(double);
                               int main() { return compute_risk(100) != 0.02; }""",
               "-lrisk")
subprocess.run([TEMPORARY_DIRECTORY / "reference"], check=True)
result = run_alate(
    "eval", """((foreign-procedure "./librisk.so" "compute_risk" '(double) 'double) 100)""")
check_equal("the risk", "0.02", result.stdout.strip())

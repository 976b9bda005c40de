# FFI1: a dependency calls the `gamma` of its own dependency, also if the library itself is linked
# with libm. The control names the function get_gamma.
# case: severity=1 timeout=40
import subprocess

from harness import IS_CONTROL, TEMPORARY_DIRECTORY, check_equal, run_alate, write_file

NAME = "get_gamma" if IS_CONTROL else "gamma"


def compile_library(name: str, text: str, *options: str) -> None:
    subprocess.run(["gcc", "-shared", "-fno-builtin", "-fPIC", write_file("source.c", text),
                    "-o", name, "-L.", f"-Wl,-rpath,{TEMPORARY_DIRECTORY}", *options],
                   cwd=TEMPORARY_DIRECTORY, check=True)


compile_library("libgreeks.so", f"double {NAME}(double spot) {{ return 2 / spot; }}")
compile_library("librisk.so", f"""double {NAME}(double);
    double compute_risk(double spot) {{ return {NAME}(spot); }}""", "-lgreeks")
compile_library("libdesk.so", """double compute_risk(double), exp(double);
    double discount_risk(double spot) { return exp(0) * compute_risk(spot); }""", "-lrisk", "-lm")
result = run_alate(
    "eval", """((foreign-procedure "./libdesk.so" "discount_risk" '(double) 'double) 100)""")
check_equal("the risk", "0.02", result.stdout.strip())

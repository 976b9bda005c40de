# FFI1: a library uses its own `step`, `advance` and `pow10`, which are also obsolete symbols of
# libc and libm. The control gives them other names.
# case: severity=1 timeout=40
import subprocess

from harness import IS_CONTROL, TEMPORARY_DIRECTORY, check_equal, run_alate, write_file

FUNCTION = """double NAME(double spot) { return spot + 1; }
              double simulate(double spot) { return NAME(NAME(spot)); }"""
VARIABLE = "double NAME = 1; double simulate(double spot) { return spot + 2 * NAME; }"
results = []
for name, text in (("step", VARIABLE), ("pow10", FUNCTION), ("step", FUNCTION),
                   ("advance", FUNCTION)):
    source_path = write_file("model.c", text.replace("NAME", f"own_{name}" if IS_CONTROL else name))
    library_path = TEMPORARY_DIRECTORY / "libmodel.so"
    subprocess.run(["gcc", "-O2", "-fno-builtin", "-shared", "-fPIC", source_path,
                    "-o", library_path], check=True)
    source = """((foreign-procedure "./libmodel.so" "simulate" '(double) 'double) 1)"""
    results.append(run_alate("eval", source).stdout.splitlines()[0])
check_equal("the results", ["3.0"] * 4, results)

# FFI1: `foreign-procedure` raises if a C++ library lacks extern "C" on `gamma`, and does not call
# libm's. The control names the function `vega`.
# case: severity=1 timeout=40
import subprocess

from harness import IS_CONTROL, TEMPORARY_DIRECTORY, check_condition, run_alate, write_file

NAME = "vega" if IS_CONTROL else "gamma"
source_path = write_file("greeks.cpp", f"""
  extern "C" double exp(double);
  extern "C" double discount(double rate) {{ return exp(-rate); }}
  double {NAME}(double spot, double scale) {{ return scale / spot; }}""")
subprocess.run(["g++", "-O2", "-shared", "-fPIC", source_path,
                "-o", TEMPORARY_DIRECTORY / "libgreeks.so"], check=True)
result = run_alate(
    "eval", f"""((foreign-procedure "./libgreeks.so" "{NAME}" '(double double) 'double) 100 2)""")
check_condition(result.returncode == 1 and "no such symbol" in result.stdout,
                "an error that the library has no such symbol", result.stdout.strip())

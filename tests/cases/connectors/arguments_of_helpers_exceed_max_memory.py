# MEM1, MEM2, MEM6, FFI3 and SQL5 (docs/memory.md, docs/native-libraries.md): a helper's memory
# counts toward the share, and a program above its share gets a limit error. Each task passes one
# frozen cube of 60 MB to a native function that reads one element. Every call makes a copy that is
# charged to nobody, so a node with 16 workers and --max-memory=400M grows to about 1,000 MB without
# an error.
# Cause (read in the code): the node writes the request into the HelperChannel, and checks only its
# own size (write_buffer in src/builtins/helpers/foreign.cpp). HelperProcess::measure_memory_bytes
# counts the helper's RssShmem, which has only the pages that the helper has touched.
# The control makes the calls one after another.
# case: severity=2 timeout=50
import re
import subprocess

from harness import IS_CONTROL, TEMPORARY_DIRECTORY, check_condition, run_alate, write_file

MAX_MEMORY_MIB = 400
source_path = write_file("cube.c", """
  #include <unistd.h>
  double price_scenario(const double* cube, int index) { usleep(500000); return cube[index]; }""")
subprocess.run(["gcc", "-O2", "-shared", "-fPIC", source_path,
                "-o", TEMPORARY_DIRECTORY / "libcube.so"], check=True)
result = run_alate("eval", "--threads=16", f"--max-memory={MAX_MEMORY_MIB}M", f"""
  (define price-scenario
    (foreign-procedure "./libcube.so" "price_scenario" '(f64vector int32) 'double))
  (define cube (freeze (make-f64vector 7500000 1.0)))
  (collect-garbage)
  (display (guard (error ((limit-error? error) "a limit error"))
             (apply + ({"map" if IS_CONTROL else "parallel-map"}
                       (lambda (index) (price-scenario cube index))
                       (iota 16)))))
  (display (call-with-input-file "/proc/self/status" (lambda (port) (read-string 10000 port))))""")
match = re.search(r"VmHWM:\s*(\d+) kB", result.stdout)
assert match, result.stdout
peak_mib = int(match[1]) >> 10
print(f"result: {result.stdout.partition('Name:')[0]}; peak: {peak_mib} MiB")
check_condition(peak_mib <= MAX_MEMORY_MIB, f"a peak of at most {MAX_MEMORY_MIB} MiB", peak_mib)

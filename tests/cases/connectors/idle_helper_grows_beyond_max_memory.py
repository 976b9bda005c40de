# FFI3 and MEM6, docs/native-libraries.md: a helper's memory counts toward the share. A function
# starts a thread that fills a cache, and returns. The helper grows to 600 MB on a node with
# --max-memory=200M, and is neither charged nor ended until its next call or its 30 s timeout.
# Cause (read in the code): HelperSupervisor::list_active_helpers in
# src/builtins/helpers/helper_pool.cpp measures only helpers that are leased or were just used.
# The control waits for the thread within the call.
# case: severity=2 timeout=40
import re
import subprocess

from harness import IS_CONTROL, TEMPORARY_DIRECTORY, check_condition, run_alate, write_file

MAX_MEMORY_MIB = 200
source_path = write_file("cache.c", """
  #include <pthread.h>
  #include <stdlib.h>
  #include <string.h>
  #include <unistd.h>
  char* blocks[60];
  static void* fill_cache(void* unused) {
    usleep(300000);
    for (int index = 0; index < 60; ++index, usleep(5000))
      blocks[index] = memset(malloc(10 << 20), 1, 10 << 20);
    return unused;
  }
  int start_loading(int should_wait) {
    pthread_t thread;
    pthread_create(&thread, NULL, fill_cache, NULL);
    if (should_wait) pthread_join(thread, NULL);
    return getpid();
  }""")
subprocess.run(["gcc", "-O2", "-shared", "-fPIC", source_path,
                "-o", TEMPORARY_DIRECTORY / "libcache.so"], check=True)
result = run_alate("eval", "--threads=1", f"--max-memory={MAX_MEMORY_MIB}M", f"""
  (define start-loading (foreign-procedure "./libcache.so" "start_loading" '(int32) 'int32))
  (guard (error ((or (limit-error? error) (file-error? error)) (display "VmRSS: 0 kB")))
    (let ((path (format "/proc/~a/status" (start-loading {int(IS_CONTROL)}))))
      (sleep 5)
      (display (call-with-input-file path (lambda (port) (read-string 10000 port))))))""")
match = re.search(r"VmRSS:\s*(\d+) kB", result.stdout)
assert match, result.stdout
size_mib = int(match[1]) >> 10
check_condition(size_mib <= MAX_MEMORY_MIB, f"a helper of at most {MAX_MEMORY_MIB} MiB", size_mib)

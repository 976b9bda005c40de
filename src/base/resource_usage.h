#pragma once

#include <sys/types.h>

#include <cstddef>
#include <ctime>

#include "base/time.h"

namespace alate {

/// `clock` is the CPU clock of a thread; by default the caller's.
Duration get_thread_cpu_time(clockid_t clock = CLOCK_THREAD_CPUTIME_ID);

timespec make_timespec(Duration duration);

/// The resident set size of this OS process.
size_t read_resident_bytes();

/// The number of threads on this machine that are running or waiting for a core.
size_t count_runnable_threads();

/// The state letter of a process or thread in /proc, such as R (runnable) or T (stopped), or 0.
char read_process_state(pid_t pid);

}  // namespace alate

#pragma once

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

/// For a thread that is about to end: returns the free end of its malloc arena to the OS.
void trim_thread_arena();

}  // namespace alate

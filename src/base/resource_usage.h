#pragma once

#include <cstddef>

#include "base/time.h"

namespace alate {

Duration get_thread_cpu_time();

/// The resident set size of this OS process.
size_t read_resident_bytes();

}  // namespace alate

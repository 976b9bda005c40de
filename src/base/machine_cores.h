#pragma once

#include <cstddef>
#include <string>

namespace alate {

/// The tightest CPU quota of this OS process's control groups in cores, rounded up, or SIZE_MAX.
/// `root` is the directory that contains `proc` and `sys`.
size_t read_core_quota(const std::string& root = "/");

/// The number of CPUs on which this OS process may run, or its quota at startup if that is less.
size_t count_available_cores();

}  // namespace alate

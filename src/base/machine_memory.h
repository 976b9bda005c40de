#pragma once

#include <algorithm>
#include <cstdint>
#include <string>

namespace alate {

struct MachineMemory {
  /// How much more can be stored, leaving a reserve for processes.
  int64_t get_storage_room() const {
    return available_bytes - std::min(total_bytes / 5, int64_t{4} << 30);
  }

  int64_t total_bytes = 0;
  int64_t available_bytes = 0;  ///< What can be allocated without swapping or an OOM kill.
};

/// The memory of this machine, or of this OS process's tightest control group (version 1 or 2) if
/// that is less. `root` is the directory that contains `proc` and `sys`.
MachineMemory read_machine_memory(const std::string& root = "/");

}  // namespace alate

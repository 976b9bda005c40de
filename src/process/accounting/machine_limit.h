#pragma once

#include <atomic>
#include <span>

#include "base/machine_memory.h"
#include "base/time.h"

namespace alate {

/// Limits a client by the memory that the machine has left. The --max-memory of a machine's nodes
/// may add up to more than it has, so that any one of them can run a large process.
///
/// Each node publishes the demand of its largest MemoryShare, and the sum may be half of the
/// available memory, because each heap may be copied at once. Not thread-safe.
class MachineLimit {
 public:
  /// `slots` are shared by the nodes of the machine, and empty for a single node.
  MachineLimit(std::span<std::atomic<uint64_t>> slots, size_t node_number)
      : slots_(slots), node_number_(node_number) {}

  /// Publishes `demand_bytes` for a few seconds, and returns the greatest demand that is allowed.
  int64_t exchange_demand(int64_t demand_bytes, MachineMemory memory, Instant now);

 private:
  std::span<std::atomic<uint64_t>> slots_;
  size_t node_number_;
};

}  // namespace alate

#include "process/accounting/machine_limit.h"

#include <algorithm>
#include <bit>

namespace alate {
namespace {

struct Slot {
  uint32_t time_seconds;  // The monotonic clock, which all nodes of a machine share.
  uint32_t demand_mib;
};

constexpr int32_t kLifetimeSeconds = 5;

}  // namespace

int64_t MachineLimit::exchange_demand(int64_t demand_bytes, MachineMemory memory, Instant now) {
  const auto now_seconds = static_cast<uint32_t>(now.time_since_epoch() / std::chrono::seconds(1));
  int64_t other_bytes = 0;
  int64_t node_count = 1;
  for (size_t index = 0; index < slots_.size(); ++index) {
    const auto slot = std::bit_cast<Slot>(slots_[index].load(std::memory_order_relaxed));
    if (index == node_number_ % slots_.size()) {
      slots_[index] =
          std::bit_cast<uint64_t>(Slot{now_seconds, static_cast<uint32_t>(demand_bytes >> 20)});
    } else if (slot.demand_mib != 0 &&
               std::abs(static_cast<int32_t>(now_seconds - slot.time_seconds)) < kLifetimeSeconds) {
      other_bytes += int64_t{slot.demand_mib} << 20;
      ++node_count;
    }
  }
  const int64_t allowed_bytes = std::max(memory.available_bytes / 2, memory.total_bytes / 8);
  return std::max(allowed_bytes - other_bytes, allowed_bytes / node_count);
}

}  // namespace alate

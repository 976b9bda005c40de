#pragma once

#include <array>

#include "value/value.h"

namespace alate {

/// The contents of the shared cells that the running process reads repeatedly, in a layout for
/// native code. An entry is valid while its epoch is the cache's. See node/proxy/cell_reads.h.
struct ReadCache {
  struct alignas(16) Entry {
    Value cell = kAbsent;
    Value content = kAbsent;
    uint64_t epoch = 0;
  };

  static constexpr uint32_t kHashMultiplier = 0x9E3779B1;
  static constexpr int kAlignmentBitCount = 4;
  static constexpr int kIndexBitCount = 8;

  static size_t get_index(Value cell) {
    const auto address = static_cast<uint32_t>(cell.get_bits()) >> kAlignmentBitCount;
    return address * kHashMultiplier >> (32 - kIndexBitCount);
  }
  Entry& get_entry(Value cell) { return entries[get_index(cell)]; }
  void invalidate_entries() { epoch += 2; }

  /// Bit 0 is set by an interaction, and cleared by CallContext::count_interactions.
  uint64_t epoch = 1;
  std::array<Entry, 1 << kIndexBitCount> entries;
};

}  // namespace alate

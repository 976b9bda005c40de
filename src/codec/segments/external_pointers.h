#pragma once

#include <array>
#include <span>

#include "base/mix_bits.h"
#include "value/node_object.h"

namespace alate {

/// Calls `visit(Value)` at least once on each shared pointer in the objects of `words` that points
/// outside them. It skips most repetitions, such as the type of each record in a table.
void visit_external_pointers(std::span<const Value> words, const auto& visit) {
  const auto begin = reinterpret_cast<uint64_t>(words.data());
  std::array<Value, 32> recent_pointers{};
  scan_slots(words, [&](Value slot) {
    if (!is_shared_pointer(slot) || slot.get_bits() - begin < words.size_bytes()) return;
    Value& recent = recent_pointers[slot.get_bits() * kGoldenRatio >> 59];
    if (std::exchange(recent, slot) != slot) visit(slot);
  });
}

}  // namespace alate

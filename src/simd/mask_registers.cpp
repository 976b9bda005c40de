#include "simd/mask_registers.h"

#include <algorithm>
#include <array>

namespace alate::simd {

using enum Opcode;

MaskRegisters::MaskRegisters(const Emitter& code, std::span<const Step* const> steps)
    : code_(code) {
  if (steps.front()->instruction_set != math::InstructionSet::kAvx512) return;
  find_candidates(steps);
  record_uses(steps);
  assign_registers(steps);
}

std::optional<x86::KReg> MaskRegisters::find_register(ValueId value) const {
  const auto entry = entries_.find(value);
  return entry == entries_.end() ? std::nullopt : entry->second.mask_register;
}

bool MaskRegisters::accepts_register(const Step& step, size_t index) const {
  constexpr size_t kMaskIndex = 3;
  switch (step.opcode) {
    case kSelect:
      return index == 0;
    case kCheck:
      return index == 0 || index == kMaskIndex;
    case kLoad:
    case kLoadPrivate:
    case kStorePrivate:
      return index == kMaskIndex;
    default:
      return !is_comparison(step.opcode) && is_computed(step);
  }
}

/// The comparisons, and the bitwise operations on them.
void MaskRegisters::find_candidates(std::span<const Step* const> steps) {
  const auto is_mask = [&](ValueId value) {
    return entries_.contains(value) && entries_[value].is_mask;
  };
  for (const Step* step : steps) {
    const auto [a, b, c] = step->operands;
    const bool is_bitwise = step->opcode >= kAnd && step->opcode <= kXor;
    const bool compares = is_comparison(step->opcode) && step->opcode != kFitsFixnum;
    if (!compares && !(is_bitwise && (entries_.contains(a) || entries_.contains(b)))) continue;
    const Entry entry{.is_mask = compares || (is_mask(a) && (is_mask(b) || is_negation(*step))),
                      .needs_vector = code_.get_schedule().is_stored[step->result]};
    entries_[step->result] = entry;
  }
}

void MaskRegisters::record_uses(std::span<const Step* const> steps) {
  for (int position = static_cast<int>(steps.size()); position-- > 0;) {
    const Step& step = *steps[position];
    // The signs do not determine the other bits of such a word.
    if (is_computed(step) && needs_vector(step.result) && !entries_[step.result].is_mask)
      entries_.erase(step.result);
    for (size_t index = 0; index < step.sources.size(); ++index) {
      const auto entry = entries_.find(step.get_inputs()[index]);
      if (entry == entries_.end()) continue;
      if (accepts_register(step, index)) {
        entry->second.last_use = std::max(entry->second.last_use, position);
      } else {
        entry->second.needs_vector = true;
      }
    }
  }
}

void MaskRegisters::assign_registers(std::span<const Step* const> steps) {
  constexpr uint32_t kFirstNumber = 3;
  std::array<int, 8 - kFirstNumber> last_uses{};
  for (int position = 0; position < std::ssize(steps); ++position) {
    if (!is_computed(*steps[position])) continue;
    Entry& entry = entries_[steps[position]->result];
    if (entry.last_use < 0) continue;
    auto* const free = std::ranges::min_element(last_uses);
    if (*free > position) {
      entry.needs_vector = true;
    } else {
      *free = entry.last_use;
      entry.mask_register = x86::k(kFirstNumber + (free - last_uses.data()));
    }
  }
}

}  // namespace alate::simd

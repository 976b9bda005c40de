#include "jit/versions.h"

namespace alate::jit {
namespace {

/// Forgetting that a value is a float costs a conversion at each use, so it outweighs other losses.
constexpr int kFloatLoss = 1000;
/// The number of versions beyond the precise ones that may exist only to keep floats unboxed.
constexpr size_t kFloatVersionCount = 16;

/// Calls `visit(slot)` on each slot that shares a register with an earlier one in `source`, but not
/// in `other`.
template <typename Visitor>
void visit_unmatched_aliases(std::span<const Slot> source, std::span<const Slot> other,
                             Visitor visit) {
  for (int8_t Slot::*member : {&Slot::gpr, &Slot::xmm}) {
    std::array<int, 16> first_slots;
    first_slots.fill(-1);
    for (int slot = 0; slot < std::ssize(source); ++slot) {
      if (source[slot].*member == kNoRegister) continue;
      int& first = first_slots[source[slot].*member];
      if (first < 0) {
        first = slot;
      } else if (other[slot].*member == kNoRegister ||
                 other[slot].*member != other[first].*member) {
        visit(slot);
      }
    }
  }
}

/// The weight of the facts that a transition would lose, or nothing if `target` assumes a fact that
/// `source` lacks.
std::optional<int> measure_loss(std::span<const Slot> source, std::span<const Slot> target) {
  int loss = 0;
  for (size_t slot = 0; slot < target.size(); ++slot) {
    const Slot& from = source[slot];
    const Slot& to = target[slot];
    if ((to.is_constant() && to.constant != from.constant) ||
        (to.type != Type::kUnknown && to.type != from.type) ||
        (to.detail != 0 && to.detail != from.detail) || (to.is_private && !from.is_private)) {
      return std::nullopt;
    }
    if (from.type == Type::kFloat && to.type != Type::kFloat) loss += kFloatLoss;
    loss += to.type != from.type || to.detail != from.detail || to.is_private != from.is_private;
  }
  bool has_aliases = true;
  visit_unmatched_aliases(target, source, [&](int /*slot*/) { has_aliases = false; });
  return has_aliases ? std::optional(loss) : std::nullopt;
}

void forget_differing_values(FrameState& state, const Version& other) {
  for (int slot = 0; slot < state.get_slot_count(); ++slot) {
    if (state[slot].is_constant() && state[slot].constant != other.slots[slot].constant) {
      state.materialize_constant(slot);
    }
  }
  visit_unmatched_aliases(state.get_slots(), other.slots,
                          [&](int slot) { state.separate_slot(slot); });
}

void forget_differing_types(FrameState& state, const Version& other, bool keeps_floats) {
  for (int index = 0; index < state.get_slot_count(); ++index) {
    Slot& slot = state[index];
    slot.is_private &= other.slots[index].is_private;
    if (slot.detail != other.slots[index].detail) slot.detail = 0;
    if (slot.type == other.slots[index].type) continue;
    if (slot.type == Type::kFloat) {
      if (keeps_floats) continue;
      state.unpin_registers();
      state.load_gpr(index);
      slot.xmm = kNoRegister;
      if (slot.storage == Storage::kRawDouble) slot.storage = Storage::kStale;
    }
    slot.type = Type::kUnknown;
  }
}

/// Other predecessors should not have to produce both forms of a float.
void drop_tagged_copies(FrameState& state) {
  for (Slot& slot : state.get_slots()) {
    if (slot.has_xmm() || slot.storage == Storage::kRawDouble) slot.gpr = kNoRegister;
  }
}

}  // namespace

SelectedVersion select_version(Block& block, FrameState& state, size_t precise_count) {
  const size_t count = block.versions.size();
  const bool keeps_floats = count < precise_count + kFloatVersionCount;
  int best_loss = count < precise_count ? 1 : keeps_floats ? kFloatLoss : INT32_MAX;
  Version* best = nullptr;
  for (Version& version : block.versions) {
    const std::optional<int> loss = measure_loss(state.get_slots(), version.slots);
    if (loss && *loss < best_loss) {
      best_loss = *loss;
      best = &version;
    }
  }
  if (best != nullptr) return {*best, false};

  drop_tagged_copies(state);
  for (const Version& version : block.versions) {
    forget_differing_values(state, version);
    if (count >= precise_count) forget_differing_types(state, version, keeps_floats);
  }
  return {block.versions.emplace_back(Version{state.get_slots()}), true};
}

}  // namespace alate::jit

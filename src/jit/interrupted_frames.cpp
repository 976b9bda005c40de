#include "jit/interrupted_frames.h"

#include "jit/scope.h"
#include "vm/machine.h"

namespace alate::jit {

template <typename FloatAllocator>
[[gnu::always_inline]] inline Value InterruptedFrames::read_value(const Slot& slot, size_t index,
                                                                  FloatAllocator& allocator) const {
  if (slot.is_constant()) return slot.constant;
  if (slot.has_gpr()) return registers_.gprs[slot.gpr];
  if (slot.storage == Storage::kTagged) return slots_[index];
  return allocator.make_float(slot.has_xmm() ? registers_.xmms[slot.xmm]
                                             : std::bit_cast<double>(slots_[index]));
}

Samples InterruptedFrames::read_samples() const {
  Samples samples;
  samples.resize(context_.slots.size());
  for (int index = 0; index < std::ssize(context_.slots); ++index) {
    const Slot& slot = context_.slots[index];
    if (slot.is_live()) samples[index] = read_value(slot, index, samples);
  }
  return samples;
}

void InterruptedFrames::publish(Machine& machine) {
  // Local copies need no reload after each store.
  const InterruptedFrames frames = *this;
  const std::span slots(context_.slots);
  for (size_t index = 0; index < slots.size(); ++index) {
    if (slots[index].is_live()) {
      frames.slots_[index] = frames.read_value(slots[index], index, machine.get_heap());
    }
  }
  machine.get_stack().frame = slots_ + context_.scope->base;
  machine.get_stack().pc = context_.scope->get_code().instructions + context_.index;
}

void InterruptedFrames::reload() {
  for (size_t index = 0; index < context_.slots.size(); ++index) {
    const Slot& slot = context_.slots[index];
    Value& word = slots_[index];
    if (slot.has_gpr()) registers_.gprs[slot.gpr] = word;
    if (slot.has_xmm()) registers_.xmms[slot.xmm] = get_float(word);
    if (slot.storage == Storage::kRawDouble) word = std::bit_cast<Value>(get_float(word));
  }
}

}  // namespace alate::jit

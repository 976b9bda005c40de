#include "simd/register_allocator.h"

#include <algorithm>
#include <utility>

namespace alate::simd {

RegisterAllocator::RegisterAllocator(Emitter& code, VectorEmitter& vectors, std::vector<Uses> uses)
    : code_(code),
      vectors_(vectors),
      uses_(std::move(uses)),
      next_uses_(uses_.size()),
      first_uses_(2 * uses_.size()),
      registers_(vectors.get_register_count()) {
  for (int position = static_cast<int>(uses_.size()); position-- > 0;) {
    std::ranges::transform(uses_[position], next_uses_[position].begin(), [&](ValueId value) {
      return value == kNoValue ? kNever : first_uses_.try_emplace(value, kNever).first->second;
    });
    for (const ValueId value : uses_[position]) {
      if (value != kNoValue) first_uses_[value] = position;
    }
  }
}

x86::Vec RegisterAllocator::get_operand(const Register& entry) const {
  return vectors_.get_register(&entry - registers_.data());
}

x86::Mem RegisterAllocator::address_varying(ValueId value) const {
  const Plan& plan = code_.get_plan();
  x86::Mem address = address_location(plan.locations[value]);
  if (code_.get_schedule().is_stored[value]) {
    address.setIndex(kLaneOffsetRegister);
  } else {
    const size_t slot = (plan.locations[value].index - plan.first_slot_index) / plan.lane_count;
    address = address_frame(offsetof(Frame, spills) + slot * sizeof(Frame::spills[0]));
  }
  address.setSize(0);
  return address;
}

RegisterAllocator::Register* RegisterAllocator::find_register(ValueId value) {
  const auto entry = std::ranges::find(registers_, value, &Register::value);
  return entry == registers_.end() ? nullptr : &*entry;
}

RegisterAllocator::Register& RegisterAllocator::evict_register() {
  // Reserved registers come first.
  auto victim = std::ranges::find(registers_, false, &Register::is_reserved);
  for (auto entry = victim; entry != registers_.end() && victim->next_use != kNever; ++entry) {
    if (entry->next_use > victim->next_use) victim = entry;
  }
  if (victim->next_use != kNever && !victim->is_in_memory) {
    vectors_.store_lanes(address_varying(victim->value), get_operand(*victim));
  }
  return *victim = {};
}

x86::Vec RegisterAllocator::reserve_register() {
  return get_operand(evict_register() = {.is_reserved = true});
}

int RegisterAllocator::measure_pressure() const {
  int live_count = 0;
  int pressure = 0;
  for (int position = 0; position < std::ssize(uses_); ++position) {
    const Uses& uses = uses_[position];
    for (int index = 0; index < std::ssize(uses); ++index) {
      const ValueId value = uses[index];
      if (value == kNoValue || !code_.is_varying(value)) continue;
      if (std::ranges::find(uses, value) != uses.begin() + index) continue;
      if (first_uses_.at(value) == position) pressure = std::max(pressure, ++live_count);
      if (next_uses_[position][index] == kNever) --live_count;
    }
  }
  return pressure;
}

void RegisterAllocator::pin_uniform_values() {
  // The margin is for the registers of one step, and for results that await their first use.
  constexpr int kMargin = 5;
  int64_t spare_count =
      std::ranges::count(registers_, false, &Register::is_reserved) - measure_pressure() - kMargin;
  for (const Uses& uses : uses_) {
    for (const ValueId value : uses) {
      if (value == kNoValue || code_.is_varying(value) || find_register(value) != nullptr) continue;
      if (spare_count-- <= 0) return;
      const Register& entry = evict_register() = {.value = value, .is_reserved = true};
      vectors_.broadcast_uniform(get_operand(entry), value);
    }
  }
}

void RegisterAllocator::begin_body() {
  position_ = 0;
  for (Register& entry : registers_) {
    if (!entry.is_reserved) entry = {};
  }
}

std::optional<x86::Mem> RegisterAllocator::find_memory_use(size_t index) {
  const ValueId value = uses_[position_][index];
  if (!code_.is_varying(value) || next_uses_[position_][index] != kNever ||
      find_register(value) != nullptr) {
    return std::nullopt;
  }
  return address_varying(value);
}

x86::Vec RegisterAllocator::load_use(size_t index) {
  const ValueId value = uses_[position_][index];
  if (value == kNoValue) return {};
  if (const Register* entry = find_register(value)) return get_operand(*entry);
  x86::Vec operand = get_operand(evict_register() = {value, position_});
  if (code_.is_varying(value)) {
    vectors_.load_lanes(operand, address_varying(value));
  } else {
    vectors_.broadcast_uniform(operand, value);
  }
  return operand;
}

x86::Vec RegisterAllocator::allocate_result(ValueId value) {
  // A phi has no use after its assignment, but its old content may still be in a register.
  if (Register* stale = find_register(value)) *stale = {};
  return get_operand(evict_register() = {value, position_});
}

void RegisterAllocator::finish_step(ValueId result) {
  if (result != kNoValue) {
    Register& entry = *find_register(result);
    const auto use = first_uses_.find(result);
    entry.next_use = use == first_uses_.end() || use->second <= position_ ? kNever : use->second;
    entry.is_in_memory = code_.get_schedule().is_stored[result];
    if (entry.is_in_memory) vectors_.store_lanes(address_varying(result), get_operand(entry));
  }
  for (size_t index = 0; index < uses_[position_].size(); ++index) {
    const ValueId value = uses_[position_][index];
    Register* entry = value == kNoValue ? nullptr : find_register(value);
    if (entry != nullptr) entry->next_use = next_uses_[position_][index];
  }
  for (Register& entry : registers_) {
    if (entry.value == kNoValue) entry.next_use = kNever;  // Frees the temporaries.
  }
  ++position_;
}

}  // namespace alate::simd

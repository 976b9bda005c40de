#include "process/workers/timer_wheel.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace alate {

void TimerWheel::insert_timer(TimerNode& timer, uint64_t expiry_tick) {
  timer.expiry_tick = std::max(expiry_tick, current_tick_);
  link_timer(timer);
}

void TimerWheel::link_timer(TimerNode& timer) {
  const int level_index = (std::bit_width((timer.expiry_tick ^ current_tick_) | 1) - 1) / kSlotBits;
  Level& level = levels_[level_index];
  const uint64_t slot_index = (timer.expiry_tick >> (level_index * kSlotBits)) % level.slots.size();
  level.occupied_mask |= uint64_t{1} << slot_index;
  timer.previous_link = &level.slots[slot_index];
  timer.next = std::exchange(*timer.previous_link, &timer);
  if (timer.next != nullptr) timer.next->previous_link = &timer.next;
}

void TimerWheel::remove_timer(TimerNode& timer) {
  if (timer.previous_link == nullptr) return;
  *timer.previous_link = timer.next;
  if (timer.next != nullptr) timer.next->previous_link = timer.previous_link;
  timer.previous_link = nullptr;
}

TimerNode* TimerWheel::pop_expired(uint64_t now_tick) {
  for (Slot slot = find_first_slot(); slot.start_tick <= now_tick; slot = find_first_slot()) {
    if (slot.start_tick == current_tick_) {
      TimerNode* timer = *slot.head;
      remove_timer(*timer);
      return timer;
    }
    current_tick_ = slot.start_tick;
    for (TimerNode* next = std::exchange(*slot.head, nullptr); next != nullptr;) {
      link_timer(*std::exchange(next, next->next));
    }
  }
  return nullptr;
}

uint64_t TimerWheel::get_next_tick() { return find_first_slot().start_tick; }

TimerWheel::Slot TimerWheel::find_first_slot() {
  for (int level_index = 0; level_index < kLevelCount; ++level_index) {
    Level& level = levels_[level_index];
    for (; level.occupied_mask != 0; level.occupied_mask &= level.occupied_mask - 1) {
      const uint64_t slot_index = std::countr_zero(level.occupied_mask);
      if (level.slots[slot_index] == nullptr) continue;
      const int shift = level_index * kSlotBits;
      const uint64_t level_start = current_tick_ >> (shift + kSlotBits) << (shift + kSlotBits);
      return {&level.slots[slot_index], level_start + (slot_index << shift)};
    }
  }
  return {nullptr, kNever};
}

}  // namespace alate

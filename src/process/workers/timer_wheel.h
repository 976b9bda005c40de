#pragma once

#include <array>
#include <cstdint>
#include <limits>

namespace alate {

/// The intrusive links of one timer.
struct TimerNode {
  TimerNode* next = nullptr;
  TimerNode** previous_link = nullptr;  ///< Null while the timer is not in a wheel.
  uint64_t expiry_tick = 0;             ///< Written only by insert_timer.
};

/// A hierarchical timing wheel: insertion and removal are O(1), and a timer is moved at most once
/// per level before it expires. Not thread-safe.
///
/// A timer's level is the highest base-64 digit in which its tick differs from the current tick, so
/// every timer of a level expires before any timer of a higher one.
class TimerWheel {
 public:
  static constexpr uint64_t kNever = std::numeric_limits<uint64_t>::max();

  /// `timer` must not be in the wheel, and `expiry_tick` must be below 2^54.
  void insert_timer(TimerNode& timer, uint64_t expiry_tick);
  /// Does nothing if `timer` is not in the wheel.
  static void remove_timer(TimerNode& timer);
  /// Removes and returns a timer that expires at or before `now_tick`, or returns null.
  TimerNode* pop_expired(uint64_t now_tick);
  /// A tick no later than the earliest expiry, or kNever.
  uint64_t get_next_tick();

 private:
  static constexpr int kSlotBits = 6;
  static constexpr int kLevelCount = 9;

  struct Level {
    uint64_t occupied_mask = 0;  // May include slots that remove_timer has emptied.
    std::array<TimerNode*, 1 << kSlotBits> slots{};
  };
  struct Slot {
    TimerNode** head;
    uint64_t start_tick;
  };

  void link_timer(TimerNode& timer);
  Slot find_first_slot();

  std::array<Level, kLevelCount> levels_;
  uint64_t current_tick_ = 0;
};

}  // namespace alate

#pragma once

#include <atomic>
#include <cstdint>

namespace alate {

/// Tells the CPU that the caller is spinning.
inline void relax_cpu() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#endif
}

/// A mutex whose waiter spins for about as long as a sleep and a wake-up would cost, and then
/// sleeps. Every operation is sequentially consistent, and try_lock() never fails spuriously.
class AdaptiveMutex {
 public:
  void lock() {
    if (!try_lock()) [[unlikely]] {
      lock_contended();
    }
  }
  bool try_lock() {
    State expected = kUnlocked;
    return state_.compare_exchange_strong(expected, kLocked);
  }
  /// As lock(), but returns false instead of sleeping.
  bool try_lock_spinning();
  void unlock() {
    if (state_.exchange(kUnlocked) == kLockedWithSleepers) [[unlikely]] {
      wake_sleeper();
    }
  }

 private:
  enum State : uint32_t { kUnlocked, kLocked, kLockedWithSleepers };

  void lock_contended();
  void wake_sleeper();

  std::atomic<State> state_ = kUnlocked;
};

}  // namespace alate

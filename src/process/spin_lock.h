#pragma once

#include <atomic>
#include <cstdint>
#include <utility>

#include "base/adaptive_mutex.h"

namespace alate {

/// A one-byte lock for critical sections of a few instructions. A waiter sleeps after a short spin,
/// because the holder may have been preempted.
class SpinLock {
 public:
  void lock() {
    if (!try_lock()) [[unlikely]]
      lock_contended();
  }
  bool try_lock() { return !is_locked_.exchange(true, std::memory_order_acquire); }
  void unlock() { is_locked_.store(false, std::memory_order_release); }

  /// How often the calling thread has waited for any SpinLock since its last call.
  static uint32_t take_wait_count() { return std::exchange(wait_count_, 0); }

 private:
  void lock_contended();

  static inline thread_local constinit uint32_t wait_count_ = 0;
  std::atomic<bool> is_locked_ = false;
};

}  // namespace alate

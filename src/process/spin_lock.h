#pragma once

#include <atomic>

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

 private:
  void lock_contended();

  std::atomic<bool> is_locked_ = false;
};

}  // namespace alate

#pragma once

#include <atomic>

namespace alate {

/// Tells the CPU that the caller is spinning.
inline void relax_cpu() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#endif
}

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

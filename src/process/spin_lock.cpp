#include "process/spin_lock.h"

#include <chrono>
#include <thread>

namespace alate {

void SpinLock::lock_contended() {
  constexpr int kSpinCount = 200;
  constexpr int kYieldCount = 20;
  for (int64_t attempt = 0; is_locked_.load(std::memory_order_relaxed) || !try_lock(); ++attempt) {
    if (attempt < kSpinCount) {
      relax_cpu();
    } else if (attempt < kSpinCount + kYieldCount) {
      std::this_thread::yield();
    } else {
      std::this_thread::sleep_for(std::chrono::microseconds(20));
    }
  }
}

}  // namespace alate

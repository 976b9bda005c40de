#include "process/spin_lock.h"

#include <algorithm>
#include <chrono>
#include <thread>

namespace alate {

void SpinLock::lock_contended() {
  ++wait_count_;
  constexpr int kSpinCount = 10;
  constexpr int kYieldCount = 20;
  for (int64_t attempt = 0; is_locked_.load(std::memory_order_relaxed) || !try_lock(); ++attempt) {
    if (attempt < kSpinCount) {
      // Backing off lets one thread take a contended lock many times while it owns the cache line.
      for (int count = 0; count < 4 << std::min<int64_t>(attempt, 7); ++count) relax_cpu();
    } else if (attempt < kSpinCount + kYieldCount) {
      std::this_thread::yield();
    } else {
      std::this_thread::sleep_for(std::chrono::microseconds(20));
    }
  }
}

}  // namespace alate

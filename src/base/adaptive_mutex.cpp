#include "base/adaptive_mutex.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

#include "base/time.h"

namespace alate {

bool AdaptiveMutex::try_lock_spinning() {
  if (try_lock()) return true;
  constexpr Duration kSpinDuration = std::chrono::microseconds(30);
  constexpr int kMaxPauseCount = 128;
  const Instant deadline = Clock::now() + kSpinDuration;
  // Backing off lets one thread take the lock many times while it owns the guarded cache lines.
  for (int pause_count = 8; Clock::now() < deadline;
       pause_count = std::min(2 * pause_count, kMaxPauseCount)) {
    for (int index = 0; index < pause_count; ++index) relax_cpu();
    if (state_.load(std::memory_order_relaxed) == kUnlocked && try_lock()) return true;
  }
  return false;
}

void AdaptiveMutex::lock_contended() {
  if (try_lock_spinning()) return;
  while (state_.exchange(kLockedWithSleepers) != kUnlocked) {
    ::syscall(SYS_futex, &state_, FUTEX_WAIT_PRIVATE, kLockedWithSleepers, nullptr);
  }
}

void AdaptiveMutex::wake_sleeper() { ::syscall(SYS_futex, &state_, FUTEX_WAKE_PRIVATE, 1); }

}  // namespace alate

#include "process/workers/parker.h"

#include <utility>

namespace alate {

void Parker::poll_events(Duration timeout) {
  if (timeout == Duration::zero()) return;
  std::unique_lock guard(mutex_);
  condition_.wait_for(guard, timeout, [&] { return std::exchange(is_interrupted_, false); });
}

void Parker::interrupt_poll() {
  {
    const std::lock_guard guard(mutex_);
    is_interrupted_ = true;
  }
  condition_.notify_one();
}

}  // namespace alate

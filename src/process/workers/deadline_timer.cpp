#include "process/workers/deadline_timer.h"

#include <sys/timerfd.h>
#include <unistd.h>

#include <system_error>
#include <tuple>

#include "base/resource_usage.h"

namespace alate {

DeadlineTimer::DeadlineTimer()
    : descriptor_(timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC)) {
  if (descriptor_ < 0) throw std::system_error(errno, std::generic_category(), "timerfd_create");
}

DeadlineTimer::~DeadlineTimer() { close(descriptor_); }

void DeadlineTimer::set_deadline(Instant deadline) const {
  itimerspec setting{};
  if (deadline != Instant::max()) setting.it_value = make_timespec(deadline.time_since_epoch());
  timerfd_settime(descriptor_, TFD_TIMER_ABSTIME, &setting, nullptr);
}

void DeadlineTimer::clear_expiry() const {
  uint64_t expiry_count = 0;
  std::ignore = read(descriptor_, &expiry_count, sizeof(expiry_count));
}

}  // namespace alate

#include "process/workers/stall_reporter.h"

#include "process/workers/watchdog.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// The stall timer stays between `timeout` and `timeout` + `step` ahead, so that moving it takes
/// one system call per `step`.
struct StallTimerSetting {
  Duration timeout;
  Duration step;
};
constexpr StallTimerSetting kDefaultSetting = {5ms, 15ms};
constexpr StallTimerSetting kWatchedSetting = {Watchdog::kStallTimeout, 500us};

}  // namespace

bool StallReporter::report_progress(Instant service_time) {
  if (!status_.record_service(service_time)) return false;
  if (status_.is_spare) status_.is_safepoint_requested = true;
  for (WorkerStatus* spare = status_.next_spare; spare != nullptr; spare = spare->next_spare) {
    if (spare->state != WorkerStatus::State::kRetired) pool_.request_safepoint(*spare);
  }
  return true;
}

void StallReporter::update_timer(UsageMeter& meter, Instant now) {
  const bool is_watched = watches_accounts_ && meter.get_account()->is_watched(now);
  const auto [timeout, step] = is_watched ? kWatchedSetting : kDefaultSetting;
  const Duration remaining = deadline_ - now;
  if (remaining >= timeout && remaining <= timeout + step) return;
  if (!is_watched) meter.synchronize_clock();
  status_.is_watched.store(is_watched, std::memory_order_relaxed);
  timer_.set_deadline(deadline_ = now + timeout + step);
}

void StallReporter::prepare_for_sleep(Instant expected_end) {
  if (deadline_ != Instant::max() && (status_.is_watched || deadline_ < expected_end)) {
    timer_.set_deadline(deadline_ = Instant::max());
  }
}

}  // namespace alate

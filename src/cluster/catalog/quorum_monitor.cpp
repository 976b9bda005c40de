#include "cluster/catalog/quorum_monitor.h"

#include <algorithm>

namespace alate {
namespace {

using namespace std::chrono_literals;

/// An operation that ends sooner costs no probe.
constexpr Duration kProbeDelay = 1s;
constexpr Duration kProbeInterval = 250ms;
constexpr Duration kMinStallDuration = 1s;
/// It is never written.
constexpr char kProbeKey[] = "probe";

}  // namespace

bool QuorumMonitor::is_quorum_overdue(Instant start_time) const {
  return endpoint_.get_now() - std::max(start_time, confirmation_time_) > kTimeout / 2;
}

void QuorumMonitor::schedule_check(const std::shared_ptr<TimerId>& timer, Instant start_time,
                                   std::function<void()> on_timeout) {
  const Instant now = endpoint_.get_now();
  const Duration silence = now - std::max(start_time, confirmation_time_);
  if (silence >= kTimeout) return on_timeout();
  if (silence >= kProbeDelay) probe_quorum();
  const Duration delay =
      silence < kProbeDelay ? kProbeDelay - silence : std::min(kProbeInterval, kTimeout - silence);
  *timer = endpoint_.start_timer(delay, [=, this, on_timeout = std::move(on_timeout)] {
    const bool has_stalled = endpoint_.get_now() - (now + delay) > kMinStallDuration;
    schedule_check(timer, has_stalled ? endpoint_.get_now() : start_time, on_timeout);
  });
}

// Probes overlap, because one may wait for a host or a leader that has been replaced.
void QuorumMonitor::probe_quorum() {
  const Instant now = endpoint_.get_now();
  if (now < next_probe_time_) return;
  next_probe_time_ = now + kProbeInterval;
  catalog_.get_entry(kProbeKey, [this, now](const CatalogResult& result) {
    if (!result.failure) confirmation_time_ = std::max(confirmation_time_, now);
  });
}

}  // namespace alate

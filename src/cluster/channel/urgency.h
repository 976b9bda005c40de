#pragma once

#include <algorithm>

#include "base/time.h"
#include "cluster/service.h"

namespace alate {

/// A bit of a packet's first byte.
inline constexpr uint8_t kUrgentPacketFlag = 128;

inline bool is_urgent_packet(ByteView header) { return (header[0] & kUrgentPacketFlag) != 0; }

/// Decides which packets of one kind of traffic are urgent, that is, exempt from a router's
/// batching. Each costs up to three wake-ups, so traffic qualifies only while it is sparse. Refused
/// packets count too, so a sustained rate above the limit gets no urgent packet at all.
class UrgencyLimiter {
 public:
  UrgencyLimiter() = default;
  constexpr UrgencyLimiter(Duration min_mean_interval, int max_burst_count)
      : cost_(min_mean_interval), tolerance_(max_burst_count * min_mean_interval) {}

  bool admit_packet(Instant now) {
    constexpr int kMaxExcessCount = 8;
    idle_time_ =
        std::min(std::max(idle_time_, now) + cost_, now + tolerance_ + kMaxExcessCount * cost_);
    return idle_time_ <= now + tolerance_;
  }

 private:
  Duration cost_ = std::chrono::milliseconds(20);
  Duration tolerance_ = 256 * cost_;
  Instant idle_time_;  ///< When all earlier packets stop counting.
};

/// Interactive jobs wait for tasks and their data, and nothing waits for bookkeeping.
constexpr UrgencyLimiter make_urgency_limiter(ServiceId service) {
  switch (service) {
    case ServiceId::kTransfer:
    case ServiceId::kDatasets:
    case ServiceId::kTaskRelay:
    case ServiceId::kTaskDispatcher:
    case ServiceId::kTaskExecutor:
      return {std::chrono::microseconds(500), 4096};
    case ServiceId::kReferences:
    case ServiceId::kMembership:
      return {std::chrono::seconds(1), 0};
    default:
      return {};
  }
}

}  // namespace alate

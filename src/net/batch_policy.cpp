#include "net/batch_policy.h"

#include <algorithm>

namespace alate {
namespace {

constexpr size_t kMinPairCount = 80;
constexpr int kMinWindowCount = 4;
constexpr Duration kSampleInterval = std::chrono::milliseconds(100);
/// Batching lowers the utilization that selects it, so an unsmoothed sample would oscillate.
constexpr double kSampleWeight = 0.25;
// The interval grows from zero to its maximum between these utilizations.
constexpr double kLowUtilization = 0.2;
constexpr double kHighUtilization = 0.4;

}  // namespace

bool BatchPolicy::is_traffic_diffuse(Instant now) {
  if (now >= window_end_) {
    const bool is_diffuse = pair_hashes_.count() >= kMinPairCount;
    const bool was_idle = now > window_end_ + kMinWindowCount * kWindow;
    diffuse_window_count_ =
        is_diffuse && !was_idle ? std::min(diffuse_window_count_ + 1, kMinWindowCount) : 0;
    pair_hashes_.reset();
    window_end_ = now + kWindow;
  }
  return diffuse_window_count_ == kMinWindowCount;
}

Duration BatchPolicy::select_interval(Instant now) {
  if (max_interval_ == Duration::zero() || !is_traffic_diffuse(now)) return Duration::zero();
  if (now >= next_sample_time_) {
    next_sample_time_ = now + kSampleInterval;
    cpu_utilization_ += kSampleWeight * (read_cpu_utilization_() - cpu_utilization_);
  }
  const double scale = (cpu_utilization_ - kLowUtilization) / (kHighUtilization - kLowUtilization);
  return std::chrono::round<Duration>(max_interval_ * std::clamp(scale, 0.0, 1.0));
}

}  // namespace alate

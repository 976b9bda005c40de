#include "net/batch_policy.h"

#include <algorithm>

namespace alate {
namespace {

constexpr size_t kMinPairCount = 80;
constexpr int kMinWindowCount = 4;
/// Batching lowers the rate that selects it, so an unsmoothed rate would oscillate.
constexpr double kWindowWeight = 0.2;
// The interval grows from zero to its maximum between these frame rates per core. An unbatched
// frame costs about 25 microseconds, so they correspond to 5% and 30% of the machine.
constexpr double kLowFrameRate = 2'000;
constexpr double kHighFrameRate = 12'000;

}  // namespace

void BatchPolicy::finish_window(Instant now) {
  const Seconds elapsed = now - window_start_;
  const bool is_diffuse =
      pair_hashes_.count() >= kMinPairCount && elapsed < kMinWindowCount * kWindow;
  diffuse_window_count_ = is_diffuse ? std::min(diffuse_window_count_ + 1, kMinWindowCount) : 0;
  const double frame_rate_per_core = frame_count_ / 2.0 / elapsed.count() / core_count_;
  frame_rate_per_core_ += kWindowWeight * (frame_rate_per_core - frame_rate_per_core_);
  pair_hashes_.reset();
  frame_count_ = 0;
  window_start_ = now;
}

Duration BatchPolicy::select_interval(Instant now) {
  if (now >= window_start_ + kWindow) finish_window(now);
  if (diffuse_window_count_ < kMinWindowCount) return Duration::zero();
  const double scale = (frame_rate_per_core_ - kLowFrameRate) / (kHighFrameRate - kLowFrameRate);
  return std::chrono::round<Duration>(max_interval_ * std::clamp(scale, 0.0, 1.0));
}

}  // namespace alate

// Traffic is diffuse with at least 80 distinct pairs of nodes, in either direction, in each of four
// consecutive 10 ms windows. A busy pair or one job's fan-out does not qualify. The batch interval
// then grows with the frame rate, from zero at 2,000 frames/s per core to `--batch-microseconds`
// (4,000) at 12,000. In each interval the router:
//
// 1. delivers the received frames, which wakes each node once;
// 2. waits 30% of the interval while the nodes run;
// 3. transmits their output, with one write per connection.
//
// Meanwhile a node's timers wait for the next delivery, so a `sleep` can last up to 1.5 intervals
// longer.
//
// An urgent frame is forwarded at once, along with whatever is queued before it. The sending node
// decides, separately for each kind of traffic. A kind that stays above its rate is batched until
// it slows down. These are urgent:
// - Bulk data, and acknowledgements that open a window: Always
// - Tasks, datasets, transfers of code, and confirmations of cached reads: Up to 2,000 packets/s,
//   in bursts of 4,096
// - Plain messages; calls, replies, spawns and other signals; cell operations; each other service:
//   Up to 50 packets/s, in bursts of 256
// - Heartbeats, gossip and reference counts: Never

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

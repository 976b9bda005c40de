#pragma once

#include <bitset>

#include "base/ids.h"
#include "base/time.h"

namespace alate {

/// Decides when a router collects frames for an interval instead of forwarding each at once.
///
/// Batching pays only for diffuse traffic, in which many pairs of nodes each send little: it then
/// saves a packet and a wake-up per frame. The frame rate alone cannot tell, because one pair in
/// ping-pong has a high rate and would only be slowed. So the policy counts distinct pairs, and
/// requires several windows in a row, which a single job's fan-out does not fill.
class BatchPolicy {
 public:
  static constexpr Duration kWindow = std::chrono::milliseconds(10);
  static constexpr size_t kMinPairCount = 80;
  static constexpr int kMinWindowCount = 4;

  void record_frame(NodeId source, NodeId destination) {
    constexpr uint64_t kMultiplier = 0x9E3779B97F4A7C15;
    pair_hashes_[(source * kMultiplier + destination) * kMultiplier >> (64 - kHashBits)] = true;
  }

  bool should_batch(Instant now) {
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

 private:
  static constexpr int kHashBits = 10;

  std::bitset<size_t{1} << kHashBits> pair_hashes_;
  Instant window_end_;
  int diffuse_window_count_ = 0;
};

}  // namespace alate

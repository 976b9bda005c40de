#pragma once

#include <bitset>

#include "base/ids.h"
#include "base/mix_bits.h"
#include "base/time.h"

namespace alate {

/// Decides for how long a router collects frames instead of forwarding each at once.
///
/// Batching pays only for diffuse traffic, in which many pairs of nodes each send little: it then
/// saves a packet and a wake-up per frame. The frame rate alone cannot tell, because one pair in
/// ping-pong has a high rate and would only be slowed. So the policy counts distinct pairs, and
/// requires several windows in a row, which a single job's fan-out does not fill. What it saves is
/// CPU time, so the interval grows with the frame rate per core.
class BatchPolicy {
 public:
  static constexpr Duration kWindow = std::chrono::milliseconds(10);

  BatchPolicy(Duration max_interval, size_t core_count)
      : max_interval_(max_interval), core_count_(core_count) {}

  /// For each frame that a node of this router sends, and each that one receives. The frame rate is
  /// the mean of the two. Senders in lockstep make one direction intermittent, but seldom both.
  void record_frame(NodeId source, NodeId destination) {
    pair_hashes_[(source * kGoldenRatio + destination) * kGoldenRatio >> (64 - kHashBits)] = true;
    ++frame_count_;
  }

  /// Zero means to forward at once.
  Duration select_interval(Instant now);

 private:
  static constexpr int kHashBits = 10;

  void finish_window(Instant now);

  Duration max_interval_;
  size_t core_count_;
  std::bitset<size_t{1} << kHashBits> pair_hashes_;
  size_t frame_count_ = 0;
  Instant window_start_;
  int diffuse_window_count_ = 0;
  double frame_rate_per_core_ = 0;  // Per second; a moving average.
};

}  // namespace alate

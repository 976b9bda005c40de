#pragma once

#include <bitset>
#include <functional>

#include "base/ids.h"
#include "base/time.h"

namespace alate {

/// Decides for how long a router collects frames instead of forwarding each at once.
///
/// Batching pays only for diffuse traffic, in which many pairs of nodes each send little: it then
/// saves a packet and a wake-up per frame. The frame rate alone cannot tell, because one pair in
/// ping-pong has a high rate and would only be slowed. So the policy counts distinct pairs, and
/// requires several windows in a row, which a single job's fan-out does not fill. What it saves is
/// CPU time, so the interval shrinks to zero on a machine that is mostly idle.
class BatchPolicy {
 public:
  static constexpr Duration kWindow = std::chrono::milliseconds(10);

  /// `read_cpu_utilization` returns the busy fraction of the cores since its previous call.
  BatchPolicy(Duration max_interval, std::function<double()> read_cpu_utilization)
      : max_interval_(max_interval), read_cpu_utilization_(std::move(read_cpu_utilization)) {}

  void record_frame(NodeId source, NodeId destination) {
    constexpr uint64_t kMultiplier = 0x9E3779B97F4A7C15;
    pair_hashes_[(source * kMultiplier + destination) * kMultiplier >> (64 - kHashBits)] = true;
  }

  /// Zero means to forward at once.
  Duration select_interval(Instant now);

 private:
  static constexpr int kHashBits = 10;

  bool is_traffic_diffuse(Instant now);

  Duration max_interval_;
  std::function<double()> read_cpu_utilization_;
  std::bitset<size_t{1} << kHashBits> pair_hashes_;
  Instant window_end_;
  int diffuse_window_count_ = 0;
  Instant next_sample_time_;
  double cpu_utilization_ = 0;  // A moving average.
};

}  // namespace alate

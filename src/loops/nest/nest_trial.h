#pragma once

#include <atomic>
#include <cstdint>

#include "vm/native_tier.h"

namespace alate::loops {

/// Times the nest of one loop against the native tier. Thread-safe; its counters are approximate.
///
/// An exit from a nest also costs the interpreted rest of its procedure. So a trial measures from
/// one entry of the nest to a later one, and then runs as many iterations natively; see
/// scalar_trial.h. Both times include the code between the entries.
class NestTrials {
 public:
  /// `site` identifies the loop in a LoopCountdown.
  explicit NestTrials(const void* site) : site_(site) {}

  /// Call at the loop head. Returns false if the native tier must run the next iteration.
  bool begin_run(LoopCountdown& countdown);
  /// `estimated_time` is in nanoseconds.
  void end_run(LoopCountdown& countdown, int64_t iteration_count, int64_t estimated_time);

  /// Whether the native tier has been faster in several consecutive trials.
  bool has_lost() const;
  /// For a new nest.
  void reset_results();

 private:
  void record_speedup(double speedup);

  const void* const site_;
  std::atomic<int> loss_count_ = 0;
  std::atomic<int> trial_count_ = 0;
};

}  // namespace alate::loops

#pragma once

#include "base/time.h"

namespace alate {

/// Estimates whether the interactive tasks that one server places mostly wait for workers. A single
/// sample says little, because a queue empties now and then under any load.
class SaturationMeter {
 public:
  /// Each report of an executor has a sample.
  void add_remote_sample(bool has_backlog, Instant now) { remote_.add_sample(has_backlog, now); }
  bool is_saturated(bool has_local_backlog, Instant now) {
    local_.add_sample(has_local_backlog, now);
    return local_.is_mostly_true(now) || remote_.is_mostly_true(now);
  }

 private:
  struct Average {
    static constexpr std::chrono::milliseconds kLifetime{500};
    static constexpr double kSampleWeight = 0.25;

    void add_sample(bool value, Instant now) {
      if (now - sample_time >= kLifetime) fraction = 0;
      fraction += kSampleWeight * (static_cast<double>(value) - fraction);
      sample_time = now;
    }
    bool is_mostly_true(Instant now) const {
      return fraction > 0.5 && now - sample_time < kLifetime;
    }

    double fraction = 0;
    Instant sample_time;
  };

  Average local_;
  Average remote_;
};

}  // namespace alate

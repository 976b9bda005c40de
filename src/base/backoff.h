#pragma once

#include <algorithm>

#include "base/time.h"

namespace alate {

struct BackoffRange {
  Duration min_delay{};
  Duration max_delay{};
};

/// A delay that starts at the minimum of its range, and doubles up to the maximum.
class Backoff {
 public:
  explicit Backoff(BackoffRange range) : range_(range), delay_(range.min_delay) {}

  Duration get_delay() const { return delay_; }
  bool is_at_minimum() const { return delay_ == range_.min_delay; }
  void increase_delay() { delay_ = std::min(2 * delay_, range_.max_delay); }
  /// Returns the delay, and then increases it.
  Duration take_delay() {
    const Duration delay = delay_;
    increase_delay();
    return delay;
  }
  void reset_delay() { delay_ = range_.min_delay; }
  /// `delay` may exceed the maximum, and then lasts until the next increase.
  void set_delay(Duration delay) { delay_ = delay; }

 private:
  BackoffRange range_;
  Duration delay_;
};

}  // namespace alate

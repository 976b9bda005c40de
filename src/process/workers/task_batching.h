#pragma once

#include <utility>

#include "base/time.h"

namespace alate {

/// Spaces the output of a busy worker that runs a loop of `async`. Each transmission costs a system
/// call and a wake-up of the receiver, which exceed the cost of several tasks. The first task is
/// not delayed, and a worker that becomes idle transmits at once.
class TaskBatching {
 public:
  static constexpr std::chrono::microseconds kInterval{500};

  /// That of the calling thread.
  static TaskBatching& get_current() {
    thread_local constinit TaskBatching batching;
    return batching;
  }

  void record_task() { has_task_ = true; }

  /// Returns whether the worker may transmit at `now`, and if so records that it does.
  bool try_begin_output(Instant now) {
    if (now < next_output_time_) return false;
    if (std::exchange(has_task_, false)) next_output_time_ = now + kInterval;
    return true;
  }

 private:
  Instant next_output_time_;
  bool has_task_ = false;
};

}  // namespace alate

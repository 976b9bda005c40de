#pragma once

#include "process/runtime.h"

namespace alate {

/// Returns free memory to the operating system when the node is near its budget. Not thread-safe.
class ArenaTrimmer {
 public:
  explicit ArenaTrimmer(Runtime& runtime) : runtime_(runtime) {}

  /// Calls set_memory_scarce in the background pool. Does nothing during a trim or soon after the
  /// last check.
  void trim_if_over_budget(Instant now);

 private:
  Runtime& runtime_;
  Instant scarce_end_time_ = Instant::min();
  bool is_scarce_ = false;
  const std::shared_ptr<std::atomic<Instant>> next_trim_time_ =
      std::make_shared<std::atomic<Instant>>();
};

}  // namespace alate

#pragma once

#include "process/runtime.h"

namespace alate {

/// Returns free memory to the operating system when the node is near its budget. The malloc arena
/// of each thread otherwise keeps the largest heap that the thread has collected. Not thread-safe.
class ArenaTrimmer {
 public:
  explicit ArenaTrimmer(Runtime& runtime) : runtime_(runtime) {}

  /// Updates MemoryBudget::is_memory_scarce and, if that is set, trims in the background pool.
  /// Does nothing during a trim or soon after the last check.
  void trim_if_over_budget(Instant now);

 private:
  Runtime& runtime_;
  const std::shared_ptr<std::atomic<Instant>> next_trim_time_ =
      std::make_shared<std::atomic<Instant>>();
};

}  // namespace alate

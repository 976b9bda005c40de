#pragma once

#include <cstdint>
#include <stdexcept>

namespace alate::loops {

/// Bounds the translation steps that the current thread takes during its lifetime.
///
/// Translation is repeated until the variables of a loop are stable, at each level of nesting, and
/// again for each fallback. The limits on those attempts multiply, so only their total is a useful
/// bound. It counts steps instead of time, so the decision is the same on every machine. See
/// journal/translation-budget.md.
class StepBudget {
 public:
  StepBudget() { remaining_count_ = kMaxStepCount; }
  ~StepBudget() { remaining_count_ = INT64_MAX; }
  StepBudget(const StepBudget&) = delete;
  StepBudget& operator=(const StepBudget&) = delete;

  /// Throws std::length_error if fewer than `step_count` steps remain.
  static void charge_steps(int64_t step_count) {
    remaining_count_ -= step_count;
    if (remaining_count_ < 0) throw std::length_error("takes too long to compile");
  }

 private:
  /// About 0.15 s. The largest successful translation in the benchmarks takes 104,000.
  static constexpr int64_t kMaxStepCount = 300'000;

  static inline thread_local constinit int64_t remaining_count_ = INT64_MAX;
};

}  // namespace alate::loops

#include "loops/scalar_trial.h"

#include <algorithm>
#include <chrono>

namespace alate::loops {
namespace {

using Clock = std::chrono::steady_clock;

/// After a batch, one iteration is interpreted, and the next has native code of its own.
constexpr int64_t kUntimedIterationCount = 2;
constexpr int64_t kMaxIterationCount = 1024;
/// Of counting one iteration, in nanoseconds.
constexpr double kCountingCost = 0.6;
/// More pauses during one trial probably come from an inner loop, for which they matter.
constexpr int kMaxIgnoredPauseCount = 8;

struct Trial {
  double batch_iteration_time = 0;
  int64_t iteration_count = 0;
  std::optional<Clock::time_point> start_time;
  int ignored_pause_count = 0;
};
thread_local constinit Trial trial;

}  // namespace

void start_trial(LoopCountdown& countdown, const void* site, int64_t iteration_count,
                 double nanoseconds) {
  countdown = {site, kUntimedIterationCount};
  trial = {nanoseconds / static_cast<double>(iteration_count),
           std::clamp(iteration_count, kMinTrialLength, kMaxIterationCount)};
}

std::optional<double> advance_trial(LoopCountdown& countdown) {
  if (countdown.iteration_count > 0) return std::nullopt;  // It left for a poll.
  if (!trial.start_time) {
    countdown.iteration_count = trial.iteration_count;
    trial.start_time = Clock::now();
    return std::nullopt;
  }
  countdown.site = nullptr;
  const std::chrono::duration<double, std::nano> duration = Clock::now() - *trial.start_time;
  return (duration.count() / static_cast<double>(trial.iteration_count) - kCountingCost) /
         trial.batch_iteration_time;
}

void pause_batches(LoopCountdown& countdown, const void* site) {
  // An enclosing loop that waits for its profile would otherwise cancel each trial that spans two
  // entries of the inner loop. See journal/translation-budget.md.
  const bool has_other_trial = countdown.site != nullptr && countdown.site != site &&
                               countdown.iteration_count <= kMaxIterationCount;
  if (has_other_trial && ++trial.ignored_pause_count <= kMaxIgnoredPauseCount) return;
  countdown = {site, INT64_MAX};
}

void end_pause(LoopCountdown& countdown) {
  if (countdown.iteration_count > kMaxIterationCount) countdown = {};
}

}  // namespace alate::loops

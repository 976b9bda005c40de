#include "loops/nest/nest_trial.h"

#include <chrono>

#include "loops/scalar_trial.h"

namespace alate::loops {
namespace {

using Clock = std::chrono::steady_clock;
constexpr auto kRelaxed = std::memory_order_relaxed;

constexpr int kMaxLossCount = 5;
constexpr double kMinSpeedup = 0.97;
constexpr int64_t kMinIterationCount = 200;
/// In a longer run, the exit does not matter, and the native tier has not been found faster.
constexpr int64_t kMaxRunTime = 5'000;
/// Of the nests of a thread between two trials, by the cost model. A trial takes about 20 us.
constexpr int64_t kTrialInterval = 2'000'000;
constexpr int kInitialTrialCount = 3;
/// After this many runs of other nests, the loop of a trial has probably ended.
constexpr int kMaxOtherRunCount = 1'000;

/// A thread has one at a time.
struct Trial {
  const NestTrials* owner = nullptr;
  bool is_native = false;
  int other_run_count = 0;
  int64_t iteration_count = 0;
  Clock::time_point start_time;
};
thread_local constinit Trial trial;
thread_local constinit int64_t trial_delay = kTrialInterval;

}  // namespace

bool NestTrials::begin_run(LoopCountdown& countdown) {
  if (trial.owner != this) return true;
  if (!trial.is_native) {
    if (trial.iteration_count == 0) trial.start_time = Clock::now();
    if (trial.iteration_count < kMinIterationCount) return true;
    const std::chrono::duration<double, std::nano> duration = Clock::now() - trial.start_time;
    start_trial(countdown, site_, trial.iteration_count, duration.count());
    trial.is_native = true;
    return false;
  }
  if (countdown.site == site_) end_pause(countdown);
  if (countdown.site == site_) {  // Otherwise another loop has taken the countdown.
    const std::optional<double> speedup = advance_trial(countdown);
    if (!speedup) return false;
    record_speedup(*speedup);
  }
  trial = {};
  return true;
}

void NestTrials::end_run(LoopCountdown& countdown, int64_t iteration_count,
                         int64_t estimated_time) {
  trial_delay -= estimated_time;
  const bool is_short = estimated_time <= kMaxRunTime && iteration_count <= kMinIterationCount;
  if (trial.owner == this) {
    trial.iteration_count += iteration_count;
    if (!is_short) trial = {};
  } else if (trial.owner != nullptr) {
    if (++trial.other_run_count > kMaxOtherRunCount) trial = {};
  } else if (is_short && countdown.site != site_ &&
             (trial_delay < 0 || ((loss_count_.load(kRelaxed) > 0 ||
                                   trial_count_.load(kRelaxed) < kInitialTrialCount) &&
                                  trial_delay < kTrialInterval * 9 / 10))) {
    trial.owner = this;
    trial_delay = kTrialInterval;
  }
}

void NestTrials::record_speedup(double speedup) {
  if (trial_count_.load(kRelaxed) < kInitialTrialCount) trial_count_.fetch_add(1, kRelaxed);
  loss_count_.store(speedup < kMinSpeedup ? loss_count_.load(kRelaxed) + 1 : 0, kRelaxed);
}

bool NestTrials::has_lost() const { return loss_count_.load(kRelaxed) >= kMaxLossCount; }

void NestTrials::reset_results() {
  loss_count_.store(0, kRelaxed);
  trial_count_.store(0, kRelaxed);
}

}  // namespace alate::loops

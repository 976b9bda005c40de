// The steps from a hot loop to a batch:
// - Selection (`loop_site.h`): Polls sample the stack and arm the loops on it. A loop whose batches
//   lose time, by the cost model or against timed scalar iterations (`scalar_trial.h`), is
//   disarmed.
// - Profile (`profile.h`): Interprets one iteration, records its paths, types and callees, and
//   undoes its stores. `profile_budget.h` bounds this. The steps up to execution then run on
//   another thread (`compiler_thread.h`).
// - Translation (`translator.h`, `path_translator.h`): Inlines the calls, and turns branches and
//   inner loops into predicated SSA (`graph.h`), which hoists invariant nodes.
// - Objects (`object_model.h`): New objects are SSA values, or lie in a lane's private memory. Only
//   those that escape are allocated.
// - Intrinsics (`intrinsics.h`): The translation of each supported built-in procedure.
// - Scheduling (`schedule.h`): Finds inductions, turns bounds checks into an iteration count,
//   resolves aliases, and assigns stages.
// - Execution (`compiled_loop.h`): Runs a batch.
//
// A batch has five stages. The setup computes and checks the invariant values. The head runs cheap
// recurrences, such as list cursors, in sequence. The body runs in all lanes. The tail runs the
// other recurrences, such as sums, in sequence. The commit allocates what escapes and updates the
// frame.
//
// In `src/simd`, each run of varying instructions between two math calls or branches becomes one
// loop over the registers of up to 128 lanes (`fusion.h`), and uniform instructions become scalar
// code. Anything else calls a precompiled primitive, as the batch interpreter does for every
// instruction.
//
// A batch is sized for 40 to 250 us, or up to 2.5 ms if its lanes share much of their work. It has
// at least 32 lanes, and is abandoned after an estimated 8 ms.
//
// A loop keeps up to 16 variants for different callees, and one variant serves all definitions that
// differ only in float, string and list literals and in source positions. A variant for a new
// definition inherits the profile of an earlier one (`redefinition.h`).

#include "loops/loop_site.h"

#include <fmt/format.h>

#include <chrono>

#include "base/resource_usage.h"
#include "loops/compiled_formula.h"
#include "loops/compiled_loop.h"
#include "loops/intrinsics/callbacks.h"
#include "loops/scalar_trial.h"
#include "loops/settings.h"
#include "loops/translation/natural_loops.h"
#include "value/symbol.h"
#include "vm/machine.h"

namespace alate::loops {
namespace {

using Clock = std::chrono::steady_clock;
using Outcome = CompiledLoop::Outcome;
constexpr auto kRelaxed = std::memory_order_relaxed;

constexpr std::chrono::milliseconds kMaxUnpolledDuration(1);

constexpr int64_t kMaxWaitingSampleCount = 4;

/// A loop is profiled once it has shown that it repeats.
constexpr int64_t kWarmUpCount = 4;
constexpr int64_t kMaxSamplesPerIteration = 40;

constexpr int64_t kMinBackoffSampleCount = 16;
constexpr int64_t kMaxBackoffSampleCount = 1 << 14;

/// A batch is slow if it takes this many times the estimate for the scalar tier.
constexpr double kSlowFactor = 1.25;
/// Below this, it needs no trial.
constexpr double kFastFactor = 0.3;
constexpr int64_t kMaxSlowCount = 6;

// In nanoseconds.
constexpr int64_t kInitialCredit = 5'000;
constexpr double kLongBatchTime = 500'000;
constexpr int64_t kMaxCredit = 1'000'000;
constexpr int64_t kMaxDebt = 2'000'000;
/// A new loop may need several compilations before it has seen all of its paths.
constexpr int64_t kMaxInitialDebt = 30'000'000;
constexpr int64_t kInitialCompilationCount = 10;
/// A loop with fewer iterations and less gain per entry must repay each compilation before the
/// next.
constexpr int64_t kMinLongIterationCount = 32;
constexpr double kMinLongGain = 1'000;
/// The cost model understates the gain of a batch by about this factor.
constexpr int64_t kGainFactor = 2;
/// So fruitless compilation takes at most 2% of a loop's time.
constexpr int64_t kRepaymentPerSample = 1'000;
/// So attempts to compile an unsupported loop take at most 0.2% of its time.
constexpr int64_t kRetryCostPerSample = 100;

/// Of the last compilation's time. Most of the runs that end sooner are small jobs.
constexpr double kUnservedTimeFraction = 0.4;
/// Unserved iterations that are further apart probably belong to different jobs.
constexpr std::chrono::milliseconds kMaxUnservedGap(5);
/// Running in the native tier beside a compilation would double its cost, and gain little.
constexpr int64_t kMaxSynchronousTime = 5'000'000;

/// The latest loops for which this thread has found no variant since its last sample.
thread_local constinit std::array<const LoopSite*, 4> unserved_sites = {};

void (*arming_listener)(const LoopSite&) = nullptr;

/// Without a locked instruction: a lost update only shifts a heuristic.
int64_t add_approximately(std::atomic<int64_t>& counter, int64_t amount) {
  const int64_t sum = counter.load(kRelaxed) + amount;
  counter.store(sum, kRelaxed);
  return sum;
}

bool has_large_gain(const Costs& costs) {
  constexpr double kMinSpeedup = 3;
  return costs.scalar_iteration >=
         kMinSpeedup * (costs.lane + costs.lane_group / static_cast<double>(costs.lane_count));
}

std::string describe_site(const CodeDefinition& definition, int head) {
  return fmt::format("loop in {} at line {}",
                     definition.name.is_false() ? "lambda" : get_symbol_name(definition.name),
                     definition.lines.empty() ? 0 : definition.lines[head]);
}

const char* describe_loss(Outcome outcome) {
  switch (outcome) {
    case Outcome::kMismatch:
      return "is entered with changing types or procedures, or with overlapping vectors";
    case Outcome::kFailed:
      return "often ends early, changes types, or draws a varying count of random numbers";
    case Outcome::kAbandoned:
      return "has iterations that are too long";
    case Outcome::kContinues:
      return "was no faster in batches";
    default:
      return "runs too few independent iterations at a time";
  }
}

}  // namespace

void forget_unserved_loops() { unserved_sites = {}; }

LoopSite::LoopSite(const Code& code, int head, const LoopSite* plain_site)
    : is_armed_(get_settings().is_eager),
      description_(get_settings().logs_decisions ? describe_site(code.get_definition(), head) +
                                                       (plain_site ? " inside gradient" : "")
                                                 : ""),
      head_(head),
      members_(plain_site ? plain_site->members_ : find_loop_members(code, head)),
      plain_site_(plain_site ? plain_site : this),
      differentiated_site_(plain_site ? nullptr : new LoopSite(code, head, this)) {}

bool LoopSite::update_entry_flags() const {
  entry_flag_ = is_armed();
  return (differentiated_site_ && differentiated_site_->update_entry_flags()) || entry_flag_;
}

void LoopSite::set_arming_listener(void (*listener)(const LoopSite&)) {
  arming_listener = listener;
}

void LoopSite::notify_if_armed() const {
  if (is_armed()) arming_listener(*plain_site_);
}

bool LoopSite::record_sample(Sample sample, bool is_waiting) {
  budget_.record_time(sample.elapsed_time, sample.saved_time);
  if (is_compiling_) {
    run_overdue_compilation(this);
    return true;
  }
  if (has_unserved_iteration_.load(kRelaxed)) {
    has_unserved_iteration_.store(false, kRelaxed);
    if (!is_waiting) record_unserved_time(sample.elapsed_time);
    return true;
  }
  // Batches are tried first.
  const bool awaits_batches = uses_batches() ? variants_[0].load(kRelaxed) == nullptr : is_waiting;
  if (!awaits_batches && nest_site_.record_time(kSampleInterval.count())) notify_if_armed();
  if (nest_site_.replaces_batches()) return false;
  const int64_t sample_count = add_approximately(sample_count_, 1);
  if (debt_.load(kRelaxed) > 0 && add_approximately(debt_, -kRepaymentPerSample) > kMaxDebt)
    return false;
  const int64_t armed_sample_count = sample_count - arming_sample_count_.load(kRelaxed);
  if (uses_batches()) return armed_sample_count < kMaxWaitingSampleCount;
  if (is_waiting || armed_sample_count < 0) return false;
  arming_sample_count_.store(sample_count, kRelaxed);
  warm_up_count_.store(0, kRelaxed);
  warm_up_start_.store(budget_.get_scalar_time(), kRelaxed);
  slow_count_.store(1, kRelaxed);
  failure_count_.store(0, kRelaxed);
  credit_.store(kInitialCredit, kRelaxed);
  trial_delay_.store(0, kRelaxed);
  is_armed_.store(true, kRelaxed);
  notify_if_armed();
  return true;
}

void LoopSite::record_unserved_time(int64_t nanoseconds) {
  const Clock::time_point now = Clock::now();
  if (now - last_unserved_sample_time_.exchange(now, kRelaxed) > kMaxUnservedGap)
    unserved_time_.store(0, kRelaxed);
  add_approximately(unserved_time_, nanoseconds);
}

bool LoopSite::is_recompilation_due() const {
  return static_cast<double>(unserved_time_.load(kRelaxed)) >=
         kUnservedTimeFraction * static_cast<double>(last_compilation_time_.load(kRelaxed));
}

Progress LoopSite::run_batches(Machine& machine) {
  Progress progress = Progress::kNone;
  if (has_active_nest()) {
    progress = nest_site_.run_nest(machine, variants_[0].load(),
                                   uses_batches() || is_profitable_.load(kRelaxed));
    if (progress != Progress::kNone) return progress;
  }
  LoopCountdown& countdown = machine.get_loop_countdown();
  if (countdown.site == this) end_pause(countdown);
  if (countdown.site == this && !finish_trial(machine)) return progress;
  if (std::ranges::find(unserved_sites, this) != unserved_sites.end() ||
      sample_count_.load(kRelaxed) < resuming_sample_count_.load(kRelaxed)) {
    // The countdown serves one loop, and saves more in an inner one.
    if (countdown.site == nullptr) pause_batches(countdown, this);
    return progress;
  }
  while (can_run_batches()) {
    const CompiledLoop* variant = nullptr;
    const CompiledLoop::Batch batch = run_matching_variant(machine, variant);
    if (variant == nullptr && is_warming_up()) break;
    if (variant != nullptr && variant == unconfirmed_variant_.load(kRelaxed))
      confirm_variant(variant);
    if (batch.iteration_count > 0) progress = Progress::kNeedsScalar;
    const bool has_failed =
        batch.outcome == Outcome::kMismatch || batch.outcome == Outcome::kFailed;
    const bool is_unserved = has_failed && batch.gain <= 0 && is_volatile_.load(kRelaxed);
    if (is_unserved && !is_recompilation_due()) {
      has_unserved_iteration_.store(true, kRelaxed);
      std::shift_right(unserved_sites.begin(), unserved_sites.end(), 1);
      unserved_sites[0] = this;
      pause_batches(countdown, this);
      break;
    }
    const Adaptation adaptation =
        has_failed ? adapt_variants(machine, variant, batch.offered_count, is_unserved)
                   : Adaptation::kNone;
    // A variant that is about to be replaced says nothing about the speed of the next.
    if (adaptation != Adaptation::kNone && slow_count_.load(kRelaxed) > 1)
      slow_count_.store(1, kRelaxed);
    if (adaptation == Adaptation::kSubmitted && !is_compiling_) continue;
    if (adaptation != Adaptation::kNone && batch.gain <= 0) {
      // Until the next variant exists, more attempts would only lose time.
      pause_batches(countdown, this);
      if (batch.outcome == Outcome::kFailed) delay_batches(-batch.gain);
      break;
    }
    if (batch.gain > 0) unsampled_saved_time += static_cast<int64_t>(batch.gain);
    // Polls sample a long batch only once.
    if (batch.scalar_time > kLongBatchTime)
      nest_site_.record_time(static_cast<int64_t>(batch.scalar_time - batch.gain));
    record_gain(batch.gain, batch.outcome);
    if (batch.outcome != Outcome::kContinues || countdown.site == this) break;
    if (machine.get_heap().registers.fuel < 0) return Progress::kPaused;
  }
  return progress;
}

void LoopSite::delay_batches(double lost_time) {
  constexpr double kScalarTimePerLostTime = 20;
  const auto delay = static_cast<int64_t>(kScalarTimePerLostTime * lost_time /
                                          static_cast<double>(kSampleInterval.count()));
  // Other processes may have a variant that serves them.
  if (delay > 0 && !is_volatile_.load(kRelaxed) && !is_profitable_.load(kRelaxed) &&
      !get_settings().is_eager)
    resuming_sample_count_.store(sample_count_.load(kRelaxed) + delay, kRelaxed);
}

CompiledLoop::Batch LoopSite::run_matching_variant(Machine& machine, const CompiledLoop*& variant) {
  CompiledLoop::Batch batch{Outcome::kMismatch, 0, -kEntryCost};
  const auto try_variant = [&](const CompiledLoop& candidate) {
    if (candidate.get_profile().calls_formulas && is_specialization_due_.load(kRelaxed))
      specialize_variant(machine, candidate);
    CompiledFormula::last_called = nullptr;
    batch = run_variant(machine, candidate);
    if (batch.outcome == Outcome::kMismatch) return false;
    variant = &candidate;
    if (const int64_t time = sample_count_.load(kRelaxed);
        variant->last_use_time.load(kRelaxed) != time)
      variant->last_use_time.store(time, kRelaxed);
    if (const CompiledFormula* formula = CompiledFormula::last_called)
      record_generic_batch(*formula, batch);
    return true;
  };
  const size_t first_index = last_matched_index_.load(kRelaxed);
  const CompiledLoop* first =
      first_index < kMaxVariantCount ? variants_[first_index].load() : nullptr;
  if (first != nullptr && try_variant(*first)) {
    // A newer variant may have the missing path, or a specialized one the formula.
    if ((first_index != 0 && batch.outcome == Outcome::kFailed) ||
        (first->get_profile().calls_formulas &&
         CompiledFormula::last_called != unspecialized_formula_.load(kRelaxed)))
      last_matched_index_.store(kMaxVariantCount, kRelaxed);
    return batch;
  }
  for (const bool is_generic : {false, true}) {
    for (size_t index = 0; index < kMaxVariantCount; ++index) {
      const CompiledLoop* candidate = variants_[index].load(std::memory_order_acquire);
      if (candidate == nullptr) break;
      if (candidate == first || candidate->get_profile().calls_formulas != is_generic ||
          !try_variant(*candidate))
        continue;
      if (is_generic) unspecialized_formula_.store(CompiledFormula::last_called, kRelaxed);
      last_matched_index_.store(index, kRelaxed);
      return batch;
    }
  }
  return batch;
}

void LoopSite::record_generic_batch(const CompiledFormula& formula,
                                    const CompiledLoop::Batch& batch) {
  // By the cost model. A call of a formula adds about a quarter to that time.
  constexpr int64_t kRunTimePerCompilationTime = 3;
  constexpr int64_t kMaxRepeatCount = 16;
  // If the formula has been specialized before, then that variant does not serve it.
  const int64_t repeat_count =
      &formula == specialized_formula_.load(kRelaxed) ? repeated_specialization_count_ + 1 : 0;
  const double time = batch.iteration_count > 0 ? batch.scalar_time - batch.gain : 0;
  if (add_approximately(formula.run_time, static_cast<int64_t>(time)) <
      kRunTimePerCompilationTime * last_compilation_time_.load(kRelaxed) << repeat_count)
    return;
  specialized_formula_.store(&formula, kRelaxed);
  repeated_specialization_count_ = std::min(repeat_count, kMaxRepeatCount);
  formula.run_time.store(0, kRelaxed);
  is_specialization_due_.store(true, kRelaxed);
}

void LoopSite::specialize_variant(Machine& machine, const CompiledLoop& generic_variant) {
  std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || is_compiling_) return;
  is_specialization_due_.store(false, kRelaxed);
  if (may_abbreviate_) budget_.renew_grant();
  Profile profile;
  const std::optional<ProfileResult> result =
      budget_.run_profile(kMaxProfiledInstructionCount, [&](int64_t limit) {
        profile = generic_variant.get_profile();
        profile.calls_formulas = false;
        return profile_iteration(machine, machine.get_stack().frame, head_, limit, profile,
                                 {.allows_new_callees = false,
                                  .accepts_redefinitions = true,
                                  .may_abbreviate = may_abbreviate_});
      });
  if (result && result->is_complete)
    submit_profile(machine, lock, std::move(profile), nullptr, /*is_paid=*/true,
                   /*is_synchronous=*/false);
}

CompiledLoop::Batch LoopSite::run_variant(Machine& machine, const CompiledLoop& variant) {
  constexpr uint32_t kTimingInterval = 64;
  thread_local constinit uint32_t batch_count = 0;
  Value* const frame = machine.get_stack().frame;
  if (++batch_count % kTimingInterval != 0 && slow_count_.load(kRelaxed) == 0)
    return variant.run_batch(machine, frame);
  // The cost model knows nothing of cache misses, or of lanes that wait for others.
  const Clock::time_point start = Clock::now();
  CompiledLoop::Batch batch = variant.run_batch(machine, frame);
  const std::chrono::duration<double, std::nano> duration = Clock::now() - start;
  const Costs& costs = variant.get_lowered_loop().costs;
  if (batch.iteration_count == 0 || get_settings().is_eager) return batch;
  if (duration.count() < batch.scalar_time * kFastFactor) {
    slow_count_.store(0, kRelaxed);
  } else if (batch.outcome != Outcome::kContinues && !has_large_gain(costs) &&
             duration.count() > batch.scalar_time * kSlowFactor + 2 * costs.entry) {
    batch.gain = 0;
    // A trial might include much time outside this loop. With a large gain, the cause is more
    // likely a slow or busy machine, on which the scalar tier would be slower still.
    record_slow_batch();
  } else if (add_approximately(trial_delay_, -std::min(batch.iteration_count, kMinTrialLength)) <
             0) {
    batch.gain = std::min(batch.gain, 0.0);
    start_trial(machine.get_loop_countdown(), this, batch.iteration_count, duration.count());
  } else {
    slow_count_.store(0, kRelaxed);
  }
  return batch;
}

bool LoopSite::finish_trial(Machine& machine) {
  const std::optional<double> speedup = advance_trial(machine.get_loop_countdown());
  if (!speedup) return false;
  // A scalar trial omits the sweep of what it records, which takes longer than the recording.
  if (*speedup < (plain_site_ == this ? 1 : 0.4)) {
    record_slow_batch();
  } else if (slow_count_.load(kRelaxed) > 1) {
    // A collection or a compilation can only slow a trial, so one gain cancels only one loss.
    add_approximately(slow_count_, -1);
  } else {
    // Trials then take under 1% of the time, up to a speedup of 10.
    constexpr double kMaxTrialDelay = 16;
    trial_delay_.store(
        static_cast<int64_t>(kMinTrialLength * std::min(2 * (*speedup - 1), kMaxTrialDelay)),
        kRelaxed);
    slow_count_.store(0, kRelaxed);
  }
  return true;
}

void LoopSite::record_slow_batch() {
  if (add_approximately(slow_count_, 1) <= kMaxSlowCount) return;
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || !uses_batches() || is_compiling_) return;
  has_lost_ = true;
  disarm_loop(describe_loss(Outcome::kContinues));
  add_approximately(arming_sample_count_,
                    std::max<int64_t>(debt_.load(kRelaxed), 0) / kRepaymentPerSample);
}

bool LoopSite::is_warming_up() {
  if (get_settings().is_eager || variants_[0].load(kRelaxed) != nullptr) return false;
  const int64_t iteration_count = add_approximately(warm_up_count_, 1);
  const int64_t sample_count = sample_count_.load(kRelaxed) - arming_sample_count_.load(kRelaxed);
  if (iteration_count < kWarmUpCount) return true;
  if (sample_count > kMaxSamplesPerIteration * iteration_count) {
    const std::lock_guard lock(mutex_);
    disarm_loop(describe_loss(Outcome::kAbandoned));
    return true;
  }
  // The first attempt is within the grant, and finds most obstacles.
  if (iteration_count == kWarmUpCount + 1)
    budget_.expect_iteration_time((budget_.get_scalar_time() - warm_up_start_.load(kRelaxed)) /
                                  iteration_count);
  return false;
}

LoopSite::Adaptation LoopSite::adapt_variants(Machine& machine, const CompiledLoop* failed_variant,
                                              int64_t offered_count, bool is_due) {
  // Most failures, such as a loop's early exits, show nothing new.
  constexpr int64_t kAlwaysProfiledCount = 4;
  std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || is_compiling_) return Adaptation::kDeferred;
  if (failed_variant != nullptr) {
    is_short_ =
        offered_count < kMinLongIterationCount &&
        failed_variant->get_lowered_loop().costs.estimate_gain(offered_count) < kMinLongGain;
  }
  int64_t max_debt = compilation_count_ > kInitialCompilationCount ? kMaxDebt : kMaxInitialDebt;
  if (is_short_ || (has_lost_ && !is_profitable_.load(kRelaxed))) max_debt = 0;
  const int64_t failure_count = add_approximately(failure_count_, 1);
  if (is_due) {
    unserved_time_.store(0, kRelaxed);
    if (may_abbreviate_) budget_.renew_grant();
  } else if ((failure_count > kAlwaysProfiledCount &&
              !std::has_single_bit<uint64_t>(failure_count)) ||
             (debt_.load(kRelaxed) > max_debt && !get_settings().is_eager)) {
    return Adaptation::kNone;
  }
  // It stays volatile only while its profiles show something new.
  if (is_due) is_volatile_.store(false, kRelaxed);
  if (!budget_.request_profile()) {
    add_approximately(failure_count_, -1);
    return Adaptation::kDeferred;
  }
  const Duration start = get_thread_cpu_time();
  Adaptation adaptation = Adaptation::kNone;
  const CompiledLoop* base = failed_variant ? failed_variant : variants_[0].load();
  Profile profile;
  ProfileResult result;
  bool is_volatile = false;
  try {
    if (base != nullptr)
      adaptation = extend_profile(machine, base, failed_variant == nullptr, profile, result);
    is_volatile = adaptation == Adaptation::kSubmitted &&
                  (is_due || result.has_redefinition || result.has_new_literals) &&
                  has_large_gain(base->get_lowered_loop().costs);
    if (result.has_redefinition) {
      base = nullptr;  // Others may still use the old definition.
      profile.calls_formulas =
          !profile.is_differentiated &&
          std::ranges::any_of(profile.scopes, &Profile::Scope::is_redefined_formula);
    }
    if (adaptation == Adaptation::kNone && failed_variant == nullptr) {
      base = nullptr;
      adaptation = extend_profile(machine, nullptr, false, profile, result);
    }
  } catch (Unsupported& unsupported) {
    reject_profile(std::move(unsupported.reason));
    if (!uses_batches())
      add_approximately(arming_sample_count_,
                        last_compilation_time_.exchange(0) / kRetryCostPerSample);
  }
  const std::chrono::nanoseconds duration = get_thread_cpu_time() - start;
  if (!is_due || !is_volatile) charge_attempt(duration.count());
  if (is_volatile && !has_lost_ && !get_settings().is_eager) is_volatile_.store(true, kRelaxed);
  if (duration > kMaxUnpolledDuration) machine.request_poll();
  if (adaptation == Adaptation::kDeferred)
    add_approximately(failure_count_, -1);
  else
    ++compilation_count_;
  if (adaptation != Adaptation::kSubmitted) return adaptation;
  submit_profile(machine, lock, std::move(profile), base, is_due && is_volatile,
                 is_due && last_compilation_time_ <= kMaxSynchronousTime);
  return adaptation;
}

void LoopSite::submit_profile(Machine& machine, std::unique_lock<std::mutex>& lock, Profile profile,
                              const CompiledLoop* base, bool is_paid, bool is_synchronous) {
  is_compiling_ = true;
  lock.unlock();
  if (is_synchronous) machine.request_poll();
  submit_compilation(Stack::get_code(machine.get_stack().frame),
                     {std::move(profile),
                      [this](Profile copy) -> const NodeObject& {
                        return CompiledLoop::create(std::move(copy), head_);
                      },
                      [=, this](CompilationResult result) {
                        finish_compilation(std::move(result), base, is_paid);
                      },
                      this, is_synchronous});
}

LoopSite::Adaptation LoopSite::extend_profile(Machine& machine, const CompiledLoop* base,
                                              bool is_mismatch, Profile& profile,
                                              ProfileResult& result) {
  std::optional<ProfileResult> budgeted_result =
      budget_.run_profile(kMaxProfiledInstructionCount, [&](int64_t limit) {
        profile = base ? base->get_profile() : Profile{};
        // Another callee at a call that is the same in all iterations gets a variant of its own.
        ProfileResult attempt = profile_iteration(
            machine, machine.get_stack().frame, head_, limit, profile,
            {.allows_new_callees = !is_mismatch,
             .accepts_redefinitions = is_mismatch,
             .may_abbreviate = may_abbreviate_ && limit < kMaxProfiledInstructionCount,
             .ignores_lengths =
                 base && !is_mismatch && !base->get_lowered_loop().private_word_count});
        // Of what the omitted passes may have had, a boxed float needs no profile. The guess is
        // withdrawn when another cause shows.
        if (attempt.has_grown) {
          profile.assumes_boxed_floats = false;
        } else if (attempt.is_abbreviated && attempt.is_complete && !is_mismatch) {
          attempt.has_grown = !std::exchange(profile.assumes_boxed_floats, true);
        }
        // The omitted passes may have had the new path, or have prevented the obstacle.
        attempt.is_truncated |=
            attempt.is_abbreviated && !(attempt.is_complete && attempt.has_grown);
        return attempt;
      });
  if (!budgeted_result) return Adaptation::kDeferred;
  result = std::move(*budgeted_result);
  if (!result.obstacle.empty() && !is_mismatch) throw Unsupported{std::move(result.obstacle)};
  if (!result.is_complete) return Adaptation::kNone;
  if (result.has_grown) return Adaptation::kSubmitted;
  if (is_mismatch && base == unconfirmed_variant_ && superseded_variant_ == nullptr) {
    // It was compiled for just such an iteration, so another compilation would not match either.
    remove_variant(base);
    if (profile.is_inherited) return Adaptation::kNone;  // A rare path has another old callee.
    throw Unsupported{
        "has overlapping vectors, or invariant operands outside the supported ranges"};
  }
  return Adaptation::kNone;
}

void LoopSite::finish_compilation(CompilationResult result, const CompiledLoop* base,
                                  bool is_paid) {
  std::unique_lock lock(mutex_);
  if (const auto* variant = static_cast<const CompiledLoop*>(result.object)) {
    if (get_settings().logs_decisions) log_decision(describe_loop(variant->get_lowered_loop()));
    if (variant->get_profile().calls_formulas) log_decision("calls redefined formulas");
    log_decision(fmt::format("compiled in {} us", result.nanoseconds / 1000));
    obstacle_.clear();
    resuming_sample_count_.store(0, kRelaxed);
    last_compilation_time_ = result.nanoseconds;
    if (variants_[0].load() == nullptr) nest_site_.reset_delay();
    trial_delay_.store(0, kRelaxed);  // The last trial has timed another variant.
    if (base != nullptr && base == superseded_variant_) remove_variant(unconfirmed_variant_);
    superseded_variant_ = base;
    unconfirmed_variant_ = variant;
    // The private memory of a lane is sized by the passes that the profile has seen.
    may_abbreviate_ &= !variant->get_lowered_loop().private_word_count;
    if (may_abbreviate_) budget_.renew_grant();
    variant->last_use_time = sample_count_.load(kRelaxed);
    if (variants_.back().load() != nullptr) {
      remove_variant(*std::ranges::min_element(
          variants_, {}, [](const auto& slot) { return slot.load()->last_use_time.load(); }));
    }
    last_matched_index_.store(kMaxVariantCount, kRelaxed);
    for (auto& slot : variants_) {
      variant->mark();  // The collector may have passed the slot that it moves to.
      variant = slot.exchange(variant);
      if (variant == nullptr) break;
    }
  } else {
    reject_profile(std::move(result.obstacle));
  }
  if (!is_paid || result.object == nullptr) charge_attempt(result.nanoseconds);
  is_compiling_ = false;
  lock.unlock();
  notify_if_armed();
}

void LoopSite::confirm_variant(const CompiledLoop* variant) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || variant != unconfirmed_variant_) return;
  unconfirmed_variant_ = nullptr;
  const CompiledLoop* superseded = std::exchange(superseded_variant_, nullptr);
  if (superseded != variant) remove_variant(superseded);  // Its address may have been reused.
  failure_count_.store(0, kRelaxed);
}

void LoopSite::remove_variant(const CompiledLoop* variant) {
  if (variant == nullptr) return;
  for (auto slot =
           std::ranges::find(variants_, variant, [](const auto& atomic) { return atomic.load(); });
       slot != variants_.end(); ++slot) {
    const CompiledLoop* next = slot + 1 == variants_.end() ? nullptr : slot[1].load();
    if (next != nullptr) next->mark();  // The collector may have passed the slot that it moves to.
    slot->store(next);
  }
}

void LoopSite::reject_profile(std::string obstacle) {
  constexpr int64_t kRejectedFailureCount = 32;
  obstacle_ = std::move(obstacle);
  may_abbreviate_ &= variants_[0].load() != nullptr;
  is_volatile_.store(false, kRelaxed);
  failure_count_.store(std::max(failure_count_.load(kRelaxed), kRejectedFailureCount), kRelaxed);
  if (variants_[0].load() == nullptr) disarm_loop(obstacle_);
}

void LoopSite::charge_attempt(int64_t nanoseconds) {
  add_debt(nanoseconds);
  if (!uses_batches()) add_approximately(arming_sample_count_, nanoseconds / kRetryCostPerSample);
}

void LoopSite::add_debt(int64_t amount) {
  debt_.store(std::min(debt_.load(kRelaxed) + amount, kMaxInitialDebt + kMaxDebt), kRelaxed);
}

void LoopSite::record_gain(double gain, Outcome outcome) {
  const auto amount = static_cast<int64_t>(gain);
  if (amount > 0 && debt_.load(kRelaxed) > 0) add_approximately(debt_, -kGainFactor * amount);
  // Threads that share a profitable loop rarely write to its site.
  const int64_t credit = credit_.load(kRelaxed);
  if (amount > 0 && credit > kMaxCredit / 2) return;
  credit_.store(std::min(credit + amount, kMaxCredit), kRelaxed);
  if (credit + amount > kMaxCredit / 2) {
    backoff_sample_count_.store(0, kRelaxed);
    is_profitable_.store(true, kRelaxed);
  }
  if (credit + amount >= 0 || get_settings().is_eager) return;
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || is_compiling_) return credit_.store(kInitialCredit, kRelaxed);
  if (!uses_batches()) return;  // Each thread's last batch would multiply the backoff again.
  add_debt(-(credit + amount));
  const bool awaits_compilation = outcome == Outcome::kMismatch && obstacle_.empty() &&
                                  debt_.load(kRelaxed) > kMaxDebt && is_profitable_.load(kRelaxed);
  disarm_loop(obstacle_.empty() ? describe_loss(outcome) : obstacle_, awaits_compilation);
}

void LoopSite::disarm_loop(std::string obstacle, bool is_profitable) {
  is_profitable_.store(is_profitable, kRelaxed);
  is_volatile_.store(false, kRelaxed);
  is_armed_.store(false, kRelaxed);
  const int64_t backoff = std::clamp(4 * backoff_sample_count_.load(kRelaxed),
                                     kMinBackoffSampleCount, kMaxBackoffSampleCount);
  backoff_sample_count_.store(backoff, kRelaxed);
  arming_sample_count_.store(sample_count_.load(kRelaxed) + backoff, kRelaxed);
  obstacle_ = std::move(obstacle);
  log_decision("scalar: it " + obstacle_);
}

std::string LoopSite::get_obstacle() const {
  const std::lock_guard lock(mutex_);
  return backoff_sample_count_.load(kRelaxed) == 0 ? "" : obstacle_;
}

void LoopSite::log_decision(std::string_view text) const {
  if (!get_settings().logs_decisions) return;
  fmt::print(stderr, "{}: {}\n", description_, text);
}

void LoopSite::mark_variants() const {
  nest_site_.mark_nest();
  if (differentiated_site_) differentiated_site_->mark_variants();
  for (const auto& slot : variants_) {
    if (const CompiledLoop* variant = slot.load()) variant->mark();
  }
}

}  // namespace alate::loops

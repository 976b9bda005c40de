// A nest is translated from the same profile and with the same intrinsics as a batch, but to basic
// blocks:
// - Selection (`nest_site.h`): Compiles a loop that has run for 2.5 ms, and drops a nest whose
//   exits cost more than it saves, by the cost model or in trials (`nest_trial.h`).
// - Translation (`translator.h`, `flow_graph.h`, `variables.h`): SSA with a snapshot of the frames
//   after each effect. A version per alias class orders the loads.
// - Objects (`heap_model.h`): Stores directly, and allocates a virtual object where it escapes.
// - Inner loops (`inner_batch.h`): After one scalar iteration, runs a batch whose setup is inlined.
// - Code (`linear_code.h`, `register_assignment.h`, `code_generator.h`): Each value has one
// register
//   or stack word, by its frequency of use.
//
// A failed check rebuilds the frames of its snapshot, and the interpreter continues from there. The
// nest is compiled again if the code after the snapshot shows a new path or type, or if the check
// had been hoisted. A nest polls at the head of its outermost loop every 40 us, and leaves an inner
// loop after 1.5 ms, by its estimates.

#include "loops/nest/nest_site.h"

#include <fmt/format.h>

#include "base/resource_usage.h"
#include "bytecode/shortcut.h"
#include "loops/compiled_loop.h"
#include "loops/intrinsics/callbacks.h"
#include "loops/intrinsics/numeric_vectors.h"
#include "loops/nest/compiled_nest.h"
#include "loops/settings.h"
#include "vm/machine.h"

namespace alate::loops {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;

// In nanoseconds.
constexpr int64_t kInitialDelay = 2'500'000;
constexpr int64_t kBudgetRetryDelay = 200'000;
constexpr int64_t kMaxDelay = 10'000'000'000;
constexpr int64_t kInitialCredit = 20'000;
constexpr int64_t kMaxCredit = 1'000'000;
constexpr int64_t kExitCost = 100;
constexpr int64_t kFailureCost = 1'000;
constexpr int64_t kMaxCompilationTime = 30'000'000;

/// So fruitless compilation takes at most 2% of a loop's time.
constexpr int64_t kDelayPerCompilationTime = 50;
constexpr int kMaxCompilationCount = 12;
constexpr int64_t kProbeInstructionCount = 5'000;
/// A loop with longer iterations gains nothing over the nests of its inner loops.
constexpr int64_t kMaxIterationLength = 150'000;

/// Other loops gain too little over the native tier to repay their compilation soon.
bool has_numeric_work(const Profile& profile) {
  for (const Profile::Scope& scope : profile.scopes) {
    for (size_t index = 0; index < scope.sites.size(); ++index) {
      const Instruction instruction = scope.code->instructions[index];
      const Opcode opcode = instruction.get_opcode();
      if (opcode == Opcode::kCallBuiltin && scope.sites[index].count > 0 &&
          accesses_packed_vector(
              get_called_builtin(*scope.code, BuiltinOperand::decode(instruction.get_c()))))
        return true;
      const bool may_compute = (opcode >= Opcode::kAddInteger && opcode <= Opcode::kDivide) ||
                               opcode == Opcode::kCallBuiltin || opcode == Opcode::kVectorRef ||
                               opcode == Opcode::kF64VectorRef;
      if (may_compute && (scope.sites[index].types & kFloatTypes) != 0) return true;
    }
  }
  return false;
}

/// A nest would inline the bytecode of procedures whose shortcuts the native tier calls, which are
/// several times faster.
void require_few_shortcuts(const Profile& profile) {
  constexpr uint64_t kMinInstructionsPerShortcutWork = 4;
  const auto has_shortcut = [](const Profile::Callee& callee) {
    return callee.code != nullptr && find_shortcut(*callee.code) != nullptr;
  };
  uint64_t instruction_count = 0;
  uint64_t shortcut_work = 0;
  for (const Profile::Scope& scope : profile.scopes) {
    for (const Profile::Site& site : scope.sites) {
      instruction_count += site.count;
      if (std::ranges::any_of(site.callees, has_shortcut)) shortcut_work += site.work;
    }
  }
  if (kMinInstructionsPerShortcutWork * shortcut_work > instruction_count &&
      !get_settings().is_eager)
    throw Unsupported{
        "spends much of its time in library procedures that native code calls faster"};
}

}  // namespace

NestSite::NestSite(const void* loop_site, int head, ProfileBudget& budget,
                   std::function<void(std::string_view)> log_decision,
                   std::function<void()> on_compiled)
    : remaining_delay_(get_settings().is_eager ? 0 : kInitialDelay),
      trials_(loop_site),
      head_(head),
      budget_(budget),
      log_decision_(std::move(log_decision)),
      on_compiled_(std::move(on_compiled)),
      delay_(kInitialDelay) {
  if (!get_settings().compiles_nests) remaining_delay_ = INT64_MAX;
}

bool NestSite::replaces_batches() const {
  const CompiledNest* nest = nest_.load(std::memory_order_acquire);
  return nest != nullptr && !nest->is_fallback();
}

void NestSite::reset_delay() {
  if (get_settings().compiles_nests && remaining_delay_.load(kRelaxed) > kInitialDelay)
    remaining_delay_.store(kInitialDelay, kRelaxed);
}

bool NestSite::record_time(int64_t nanoseconds) {
  return remaining_delay_.load(kRelaxed) > 0 &&
         remaining_delay_.fetch_sub(nanoseconds, kRelaxed) <= nanoseconds;
}

Progress NestSite::run_nest(Machine& machine, const CompiledLoop* variant, bool uses_batches) {
  const Value* const frame = machine.get_stack().frame;
  const Code& owner = Stack::get_code(frame);
  const bool is_vectorized = uses_batches && variant != nullptr;
  if (!is_compiled())
    update_nest(machine, owner, is_vectorized,
                [&] { return profile_first_nest(machine, variant, is_vectorized); });
  const CompiledNest* nest = nest_.load(std::memory_order_acquire);
  if (nest == nullptr || (nest->is_fallback() && uses_batches) || !nest->fits_stack(machine))
    return Progress::kNone;
  LoopCountdown& countdown = machine.get_loop_countdown();
  if (!trials_.begin_run(countdown)) return Progress::kNone;
  const CompiledNest::Run run = nest->run_loop(machine);
  // A trial would compare the nest with iterations that run without their batches.
  if (!get_settings().is_eager && !uses_batches)
    trials_.end_run(countdown, run.iteration_count, run.nanoseconds);
  if (trials_.has_lost())
    update_nest(machine, owner, false, []() -> std::optional<Profile> {
      throw Unsupported{"was no faster than native code"};
    });
  const ExitKind kind = run.exit.kind;
  Heap& heap = machine.get_heap();
  heap.charge_fuel(1 + run.nanoseconds / kNanosecondsPerFuel);

  int64_t gain = kind == ExitKind::kAbandoned ? -kMaxCredit / 2 : run.nanoseconds / 3 - kExitCost;
  if (kind == ExitKind::kFailed) {
    gain -= kFailureCost;
    // Most failures that recur, such as errors, show nothing new.
    if (std::has_single_bit<uint64_t>(failure_count_.fetch_add(1, kRelaxed) + 1))
      update_nest(machine, owner, false,
                  [&] { return profile_failure(machine, *nest, frame, run.exit, run.positions); });
  }
  if (gain > 0) unsampled_saved_time += gain;
  // Threads that share a profitable nest rarely write to its site.
  if (const int64_t credit = credit_.load(kRelaxed); gain < 0 || credit < kMaxCredit / 2) {
    credit_.store(std::min(credit + gain, kMaxCredit), kRelaxed);
    if (credit + gain < 0 && !get_settings().is_eager)
      update_nest(machine, owner, false,
                  []() -> std::optional<Profile> { throw Unsupported{"exits too often"}; });
  }
  if (kind == ExitKind::kPaused) {
    machine.request_poll();
    return Progress::kPaused;
  }
  // The interpreter would have collected by now, so the garbage must not count toward its limit.
  if (heap.needs_collection()) {
    machine.collect(CollectionKind::kMinor);
    machine.request_poll();
  }
  return Progress::kNeedsScalar;
}

void NestSite::update_nest(Machine& machine, const Code& owner, bool is_vectorized,
                           const std::function<std::optional<Profile>()>& make_profile) {
  std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || !is_active()) return;
  const Duration start = get_thread_cpu_time();
  std::optional<Profile> profile;
  std::string obstacle;
  try {
    profile = make_profile();
  } catch (Unsupported& unsupported) {
    obstacle = std::move(unsupported.reason);
  }
  const std::chrono::nanoseconds duration = get_thread_cpu_time() - start;
  compilation_time_ += duration.count();
  machine.get_heap().charge_fuel(duration.count() / kNanosecondsPerFuel);
  if (!obstacle.empty()) deactivate_site(obstacle);
  if (!profile) return;
  is_compiling_ = true;
  lock.unlock();
  submit_compilation(owner,
                     {std::move(*profile),
                      [this, is_vectorized](Profile copy) -> const NodeObject& {
                        return CompiledNest::create(std::move(copy), head_, is_vectorized);
                      },
                      [this](const CompilationResult& result) { finish_compilation(result); }});
}

void NestSite::finish_compilation(const CompilationResult& result) {
  std::unique_lock lock(mutex_);
  compilation_time_ += result.nanoseconds;
  if (const auto* nest = static_cast<const CompiledNest*>(result.object)) {
    log_decision_(nest->get_description());
    log_decision_(fmt::format("compiled in {} us", result.nanoseconds / 1000));
    failure_count_.store(0, kRelaxed);
    trials_.reset_results();
    credit_.store(std::max(credit_.load(kRelaxed), kInitialCredit), kRelaxed);
    nest_.store(nest, std::memory_order_release);
  } else {
    deactivate_site(result.obstacle);
  }
  is_compiling_ = false;
  lock.unlock();
  on_compiled_();
}

std::optional<ProfileResult> NestSite::run_profile(
    int64_t max_count, const std::function<ProfileResult(int64_t)>& profile) {
  std::optional<ProfileResult> result = budget_.run_profile(max_count, profile);
  if (!result) remaining_delay_.store(kBudgetRetryDelay, kRelaxed);
  return result;
}

std::optional<Profile> NestSite::profile_first_nest(Machine& machine, const CompiledLoop* variant,
                                                    bool is_vectorized) {
  if (is_compiled()) return std::nullopt;
  // Only inner loops that store can be faster in their own order, and only a nest forwards stores.
  const auto may_be_slower = [](const LoweredLoop& loop) {
    return loop.private_word_count || loop.has_memory_recurrence;
  };
  if (is_vectorized &&
      (!may_be_slower(variant->get_lowered_loop()) || variant->get_profile().calls_formulas))
    throw Unsupported{"is faster in batches"};
  if (is_vectorized) {
    require_few_shortcuts(variant->get_profile());
    return variant->get_profile();
  }
  if (!budget_.request_profile(kMaxIterationLength)) {
    remaining_delay_.store(kBudgetRetryDelay, kRelaxed);
    return std::nullopt;
  }
  Profile profile;
  std::optional<ProfileResult> result;
  for (const int64_t count : {kProbeInstructionCount, kMaxIterationLength}) {
    // Otherwise each retry would spend on the probe what the full profile is waiting for.
    if (count == kProbeInstructionCount && has_passed_probe_) continue;
    result = run_profile(count, [&](int64_t limit) {
      profile = {};
      return profile_iteration(machine, machine.get_stack().frame, head_, limit, profile);
    });
    if (!result) return std::nullopt;
    if ((result->is_complete || result->is_truncated) && !has_numeric_work(profile) &&
        !get_settings().is_eager)
      throw Unsupported{"has no float arithmetic"};
    if (!result->is_truncated) break;
    has_passed_probe_ = true;
  }
  if (!result->obstacle.empty()) throw Unsupported{std::move(result->obstacle)};
  require_few_shortcuts(profile);
  if (result->is_complete) return profile;
  if (++compilation_count_ > kMaxCompilationCount) throw Unsupported{"rarely repeats"};
  return std::nullopt;
}

std::optional<Profile> NestSite::profile_failure(Machine& machine, const CompiledNest& nest,
                                                 const Value* frame, const Exit& exit,
                                                 std::span<const Profile::Position> positions) {
  if (&nest != nest_.load(kRelaxed)) return std::nullopt;
  Profile profile;
  bool has_grown = false;
  // An invariant callee has usually been redefined, and one nest can serve all of its literals.
  for (const bool allows_new_callees : {false, true}) {
    if (has_grown || (!allows_new_callees && !exit.origin)) continue;
    const std::optional<ProfileResult> result =
        run_profile(kMaxIterationLength, [&](int64_t limit) {
          profile = nest.get_profile();
          return profile_remainder(machine, frame, head_, positions, limit, profile,
                                   {.allows_new_callees = allows_new_callees});
        });
    if (!result) {
      failure_count_.fetch_sub(1, kRelaxed);  // So the next failure is profiled.
      return std::nullopt;
    }
    has_grown = result->has_grown && (result->obstacle.empty() || result->is_truncated);
  }
  if (!has_grown) {
    if (!exit.origin) return std::nullopt;
    profile = nest.get_profile();
    profile.get_site(*exit.origin).pins_checks = true;
  }
  if (++compilation_count_ > kMaxCompilationCount ||
      (compilation_time_ > kMaxCompilationTime && !get_settings().is_eager)) {
    throw Unsupported{"keeps changing its paths, types or procedures"};
  }
  return profile;
}

void NestSite::deactivate_site(std::string_view reason) {
  log_decision_(fmt::format("no nest, after {} us: it {}", compilation_time_ / 1000, reason));
  delay_ = std::min(std::max(4 * delay_, kDelayPerCompilationTime * compilation_time_), kMaxDelay);
  compilation_time_ = compilation_count_ = 0;
  has_passed_probe_ = false;
  nest_.store(nullptr, kRelaxed);
  remaining_delay_.store(delay_, kRelaxed);
}

void NestSite::mark_nest() const {
  if (const CompiledNest* nest = nest_.load()) nest->mark();
}

}  // namespace alate::loops

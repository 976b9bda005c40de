#include "loops/compiled_loop.h"

#include <cstring>

#include "loops/derivatives/batch_recorder.h"
#include "loops/derivatives/pass_log.h"
#include "loops/fallback/claims.h"
#include "loops/fallback/table_updates.h"
#include "loops/settings.h"
#include "vm/call_context.h"

namespace alate::loops {
namespace {

// Times in nanoseconds, by the cost model. A process cannot be preempted within a batch.
constexpr double kTargetBatchTime = 40'000;
constexpr double kMaxLaneGroupTime = 250'000;
constexpr double kMaxAmortizingTime = 2'500'000;
constexpr int64_t kMaxBatchTime = 8'000'000;
constexpr int64_t kMaxBatchTimePerUnpolledTime = 32;
/// A batch with fewer lanes is no faster, because latency bounds it.
constexpr int64_t kMinChargedLaneCount = 16;

/// With fewer iterations, it is better to vectorize the inner loops.
constexpr int64_t kMinOuterIterationCount = 7;

/// The setup is often the largest program, and runs only once per batch.
simd::Executor choose_executor(Stage stage) {
  const Settings& settings = get_settings();
  const bool is_tiered = stage == Stage::kSetup &&
                         settings.executor == simd::Executor::kFusedCode && !settings.is_eager;
  return is_tiered ? simd::Executor::kTiered : settings.executor;
}

}  // namespace

const CompiledLoop& CompiledLoop::create(Profile profile, int head) {
  const Settings& settings = get_settings();
  const int vector_width = simd::get_vector_width(settings.instruction_set);
  LoweredLoop loop = profile.assumes_boxed_floats
                         ? lower_loop(profile.admit_boxed_floats(), head, vector_width)
                         : lower_loop(profile, head, vector_width);
  const Costs& costs = loop.costs;
  constexpr double kMinRelativeGain = 0.15;
  if (!settings.is_eager &&
      costs.estimate_gain(workspace::kColumnCapacity) <
          kMinRelativeGain * workspace::kColumnCapacity * costs.scalar_iteration) {
    if (!loop.fallback_reason.empty()) throw Unsupported{loop.fallback_reason};
    throw Unsupported{loop.uses_lane_heap
                          ? "spends most of its time in calls that run one lane at a time"
                          : "has too little work that is independent of the previous iteration"};
  }
  // Such a loop does little but fill long vectors, which its inner loops do faster.
  constexpr double kMinCostPerOwnedStore = 5;
  if (!settings.is_eager &&
      (loop.prefers_inner_loops ||
       costs.scalar_iteration < kMinCostPerOwnedStore * loop.owned_store_count))
    throw Unsupported{"has inner loops that store into memory faster by themselves"};
  return create(std::move(profile), std::move(loop));
}

const CompiledLoop& CompiledLoop::create(Profile profile, LoweredLoop loop) {
  const Settings& settings = get_settings();
  Costs& costs = loop.costs;
  Kernels kernels;
  for (size_t stage = 0; stage < kProgramCount; ++stage) {
    if (loop.programs[stage].instructions.empty()) continue;
    kernels[stage] =
        simd::Kernel::create(loop.programs[stage], choose_executor(static_cast<Stage>(stage)),
                             settings.instruction_set, static_cast<int>(costs.lane_count));
    if (kernels[stage] == nullptr) throw Unsupported{"is too large after inlining"};
  }
  if (const auto& body = kernels[static_cast<size_t>(Stage::kBody)])
    costs.lane_count = body->get_lane_count();
  if (!settings.logs_programs) loop.programs = {};
  return *new CompiledLoop(std::move(profile), std::move(loop), std::move(kernels));
}

CompiledLoop::CompiledLoop(Profile profile, LoweredLoop loop, Kernels kernels)
    : NodeObject(ObjectType::kHandle),
      profile_(std::move(profile)),
      loop_(std::move(loop)),
      kernels_(std::move(kernels)) {
  const Costs& costs = loop_.costs;
  adapt_batch_size(costs);
  if (!get_settings().is_eager && get_kernel(Stage::kSetup) != nullptr) {
    if (loop_.has_inner_loops) min_iteration_count_ = kMinOuterIterationCount;
    // Each iteration that is left to the scalar tier pays for another entry.
    while (min_iteration_count_ < costs.lane_count &&
           costs.estimate_gain(min_iteration_count_) <
               -costs.entry * static_cast<double>(min_iteration_count_)) {
      ++min_iteration_count_;
    }
  }
  count_external_allocation(CompiledLoop::get_memory_size());
  CompiledLoop::trace();
}

Costs CompiledLoop::measure_costs(const uint64_t* words, int64_t iteration_count) const {
  // The work outside the inner loops, in passes.
  constexpr double kFixedPassCount = 0.25;
  uint64_t pass_count = 0;
  for (int64_t iteration = 0; iteration < iteration_count; ++iteration)
    pass_count += loop_.pass_count.read_word(words, iteration);
  const double mean_pass_count =
      static_cast<double>(pass_count) / static_cast<double>(iteration_count);
  const double scale =
      (mean_pass_count + kFixedPassCount) / (loop_.profiled_pass_count + kFixedPassCount);
  Costs costs = loop_.costs;
  for (double* cost : {&costs.scalar_iteration, &costs.lane, &costs.lane_group}) *cost *= scale;
  return costs;
}

void CompiledLoop::adapt_batch_size(const Costs& costs) const {
  int64_t capacity = loop_.has_columns ? workspace::kColumnCapacity : kMaxBatchIterationCount;
  if (loop_.commit.reads_private_memory) capacity = costs.lane_count;
  const auto target_count = static_cast<int64_t>(kTargetBatchTime / (costs.lane + 1));
  int64_t count =
      std::clamp(target_count - target_count % costs.lane_count, costs.lane_count, capacity);
  for (; count > kMinLaneCount; count /= 2) {
    // Fewer lanes repeat the uniform work more often.
    const double time = static_cast<double>(count) * costs.lane;
    if (time <= (costs.lane_group > time / 16 ? kMaxAmortizingTime : kMaxLaneGroupTime)) break;
  }
  if (count != max_iteration_count_.load(std::memory_order_relaxed))
    max_iteration_count_.store(count, std::memory_order_relaxed);
}

void CompiledLoop::trace() const { profile_.mark_code(); }

size_t CompiledLoop::get_memory_size() const {
  size_t size = sizeof(CompiledLoop) + profile_.get_memory_size();
  for (const auto& kernel : kernels_) size += kernel ? kernel->get_size() : 0;
  return size;
}

void CompiledLoop::run_sequence(Stage stage, const simd::Invocation& invocation,
                                Batch& batch) const {
  if (get_kernel(stage) == nullptr) return;
  simd::Invocation copy{.arguments = invocation.arguments,
                        .private_memory = invocation.private_memory,
                        .context = invocation.context};
  copy.arguments[workspace::kIterationCount] = batch.iteration_count;
  if (get_kernel(stage)->run(copy) == simd::Outcome::kFinished) return;
  batch.iteration_count = static_cast<int64_t>(copy.arguments[workspace::kCompletedCount]);
  batch.outcome = stage == Stage::kHead ? Outcome::kStopped : Outcome::kFailed;
}

void CompiledLoop::run_body(simd::Invocation& invocation, Batch& batch) const {
  const simd::Kernel* body = get_kernel(Stage::kBody);
  while (body != nullptr && invocation.begin < batch.iteration_count) {
    invocation.end = batch.iteration_count;
    const int64_t lane_count =
        std::clamp<int64_t>(batch.iteration_count, kMinChargedLaneCount, loop_.costs.lane_count);
    const int64_t fuel =
        kMaxBatchTime * kFuelPerNanosecond >> std::bit_width<uint64_t>(lane_count - 1);
    invocation.fuel = fuel;
    if (loop_.derivatives && invocation.begin == 0) PassLog::get_instance().clear_records();
    simd::Outcome outcome = body->run(invocation);
    // The pass count omits searches that are longer than in the profile.
    if (fuel - invocation.fuel > fuel / kMaxBatchTimePerUnpolledTime)
      static_cast<CallContext*>(invocation.context)->request_poll();
    if (loop_.derivatives && PassLog::get_instance().has_overflowed()) {
      outcome = simd::Outcome::kAbandoned;
      invocation.begin = 0;
    }
    if (loop_.has_claims) undo_claimed_stores(invocation.begin);
    // Another run would overwrite the private memory of the iterations that have completed.
    const bool can_run_again = invocation.begin == 0 || !loop_.commit.reads_private_memory;
    if (outcome == simd::Outcome::kCheckFailed && can_run_again) {
      batch.outcome = Outcome::kFailed;
      batch.iteration_count = invocation.failed_iteration;
      batch.gain -=
          loop_.costs.lane * static_cast<double>(loop_.costs.lane_count) + loop_.costs.lane_group;
    } else if (outcome != simd::Outcome::kFinished) {
      batch.outcome = Outcome::kContinues;
      batch.iteration_count = invocation.begin;
      if (invocation.begin > 0) return;
      if (invocation.end <= kMinLaneCount) batch = {Outcome::kAbandoned, 0, -kMaxBatchTime};
      max_iteration_count_.store(kMinLaneCount, std::memory_order_relaxed);
    }
  }
}

uint64_t* CompiledLoop::run_setup(CallContext& call, const Value* frame) const {
  if (loop_.has_claims) clear_claims();
  thread_local workspace::Words buffer;
  uint64_t* const words = workspace::reserve_words(buffer, loop_.workspace_size);
  words[workspace::kAddress] = reinterpret_cast<uint64_t>(words);
  words[workspace::kMaxIterationCount] = max_iteration_count_.load(std::memory_order_relaxed);
  for (size_t index = 0; index < loop_.draw_counts.size(); ++index) {
    words[workspace::kFirstDrawCount + index] = draw_counts_[index].load(std::memory_order_relaxed);
  }
  std::memcpy(words + workspace::kFirstRegister, frame,
              profile_.register_types.size() * sizeof(Value));

  simd::Invocation invocation{.arguments = words, .context = &call};
  return get_kernel(Stage::kSetup)->run(invocation) == simd::Outcome::kFinished ? words : nullptr;
}

CompiledLoop::Batch CompiledLoop::run_batch(CallContext& call, Value* frame) const {
  if (profile_.reads_shared_cell && !call.is_speculating) call.get_host().prepare_cached_reads();
  uint64_t* const words = run_setup(call, frame);
  if (words == nullptr) return {Outcome::kMismatch, 0, -loop_.costs.entry};
  Batch batch{Outcome::kStopped, static_cast<int64_t>(loop_.iteration_limit.read_word(words, 0))};
  if (std::cmp_equal(batch.iteration_count, words[workspace::kMaxIterationCount]))
    batch.outcome = Outcome::kContinues;
  return run_stages(call, words, batch, frame);
}

int64_t CompiledLoop::run_iterations(CallContext& call, uint64_t* words,
                                     int64_t iteration_count) const {
  if (loop_.has_only_body) {
    simd::Invocation invocation{.arguments = words, .end = iteration_count, .context = &call};
    if (get_kernel(Stage::kBody)->run(invocation) == simd::Outcome::kFinished)
      return iteration_count;
    Batch batch{Outcome::kFailed, invocation.failed_iteration};
    run_body(invocation, batch);
    return batch.iteration_count;
  }
  const Batch batch = run_stages(call, words, {Outcome::kStopped, iteration_count},
                                 reinterpret_cast<Value*>(words + loop_.workspace_size));
  if (batch.outcome == Outcome::kAbandoned) call.get_heap().charge_fuel(kMaxBatchTime);
  return batch.iteration_count;
}

CompiledLoop::Batch CompiledLoop::run_stages(CallContext& call, uint64_t* words, Batch batch,
                                             Value* frame) const {
  Costs costs = loop_.costs;
  simd::Invocation invocation{.arguments = words, .context = &call};
  run_sequence(Stage::kHead, invocation, batch);
  if (batch.iteration_count < min_iteration_count_) return {Outcome::kStopped, 0, -costs.entry};
  batch.offered_count = batch.iteration_count;

  const size_t private_word_count =
      loop_.private_word_count ? loop_.private_word_count->read_word(words, 0) : 0;
  if (loop_.derivatives) {
    invocation.private_memory =
        PassLog::get_instance().begin_batch(private_word_count, costs.lane_count);
  } else if (loop_.private_word_count) {
    thread_local workspace::Words buffer;
    invocation.private_memory =
        workspace::reserve_words(buffer, private_word_count * costs.lane_count);
  }
  run_body(invocation, batch);
  const int64_t body_count = batch.iteration_count;
  run_sequence(Stage::kTail, invocation, batch);
  if (loop_.has_inner_loops && batch.iteration_count > 0) {
    costs = measure_costs(words, batch.iteration_count);
    adapt_batch_size(costs);
  }
  // The interpreter runs the iteration that has failed, and the next one enters again.
  constexpr double kInterpreterFactor = 10;
  if (batch.outcome == Outcome::kFailed)
    batch.gain -= 2 * costs.entry + std::min(kInterpreterFactor * costs.scalar_iteration, 1e3);
  batch.scalar_time = costs.scalar_iteration * static_cast<double>(batch.iteration_count);
  batch.gain += costs.estimate_gain(batch.iteration_count) -
                costs.lane * static_cast<double>(body_count - batch.iteration_count);
  for (size_t index = 0; body_count > 0 && index < loop_.draw_counts.size(); ++index) {
    const uint64_t draw_count = loop_.draw_counts[index].read_word(words, 0);
    if (draw_count == words[workspace::kFirstDrawCount + index]) continue;
    draw_counts_[index].store(draw_count, std::memory_order_relaxed);
    batch = {Outcome::kContinues};  // The first iteration has failed for no other reason.
  }

  Heap& heap = call.get_heap();
  if (loop_.has_claims) finish_claims(batch.iteration_count);
  if (loop_.updates_tables) finish_table_updates(heap, batch.iteration_count);
  if (batch.iteration_count > 0) {
    const BatchMemory memory{words, invocation.private_memory,
                             static_cast<size_t>(costs.lane_count)};
    if (loop_.derivatives) {
      commit_differentiated_batch(loop_, memory, batch.iteration_count, heap, frame);
    } else {
      commit_batch(loop_.commit, memory, batch.iteration_count, heap, frame);
    }
  }
  heap.charge_fuel(
      1 + static_cast<size_t>((costs.lane * static_cast<double>(body_count) + costs.entry) /
                              kNanosecondsPerFuel));
  if (heap.needs_collection() || (loop_.has_inner_loops && body_count == 0)) call.request_poll();
  return batch;
}

}  // namespace alate::loops

#include "loops/compiled_loop.h"

#include <boost/align/aligned_allocator.hpp>
#include <cstring>

#include "loops/object_block.h"
#include "loops/settings.h"
#include "vm/call_context.h"

namespace alate::loops {
namespace {

// Times in nanoseconds, by the cost model. A process cannot be preempted within a batch.
constexpr double kTargetBatchTime = 40'000;
constexpr double kMaxLaneGroupTime = 250'000;
constexpr double kMaxAmortizingTime = 2'500'000;
constexpr int64_t kMaxBatchTime = 8'000'000;
constexpr double kNanosecondsPerFuel = 8;

constexpr int kMinLaneCount = 32;
/// With fewer iterations, it is better to vectorize the inner loops.
constexpr int64_t kMinOuterIterationCount = 7;

using Words = std::vector<uint64_t, boost::alignment::aligned_allocator<uint64_t, 64>>;

uint64_t* reserve_words(Words& words, size_t count) {
  if (words.size() < count) words = Words(count);
  return words.data();
}

/// Per iteration, beyond what the scalar tier spends on allocation and write barriers.
double estimate_commit_cost(const CommitPlan& plan) {
  const double field_cost = ObjectBlock::supports_plan(plan) ? 0.2 : 1;
  auto cost = static_cast<double>(plan.stores.size());
  for (const CommitPlan::Object& object : plan.objects)
    cost += field_cost * static_cast<double>(object.fields.size());
  return cost;
}

/// The setup is often the largest program. It is not worth compiling if a batch takes much longer
/// than interpreting it.
simd::Executor choose_executor(const LoweredLoop& loop, Stage stage) {
  constexpr double kMinBodyToSetupRatio = 10;
  const Costs& costs = loop.costs;
  const bool has_long_body =
      costs.lane * kMinOuterIterationCount > kMinBodyToSetupRatio * costs.entry;
  return stage == Stage::kSetup && has_long_body ? simd::Executor::kInterpreter
                                                 : get_settings().executor;
}

}  // namespace

const CompiledLoop& CompiledLoop::create(Profile profile, int head) {
  const Settings& settings = get_settings();
  LoweredLoop loop = lower_loop(profile, head, simd::get_vector_width(settings.instruction_set));
  Costs& costs = loop.costs;
  costs.lane += estimate_commit_cost(loop.commit);
  costs.lane_count = loop.private_word_count ? kMinLaneCount : simd::kMaxLaneCount;
  constexpr double kMinRelativeGain = 0.15;
  if (!settings.is_eager &&
      costs.estimate_gain(workspace::kColumnCapacity) <
          kMinRelativeGain * workspace::kColumnCapacity * costs.scalar_iteration) {
    throw Unsupported{"has too little work that is independent of the previous iteration"};
  }
  Kernels kernels;
  for (size_t stage = 0; stage < kProgramCount; ++stage) {
    if (loop.programs[stage].instructions.empty()) continue;
    kernels[stage] =
        simd::Kernel::create(loop.programs[stage], choose_executor(loop, static_cast<Stage>(stage)),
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
  if (!get_settings().is_eager) {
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
  int64_t capacity = loop_.has_columns ? workspace::kColumnCapacity : 1 << 14;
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

void CompiledLoop::trace() const {
  for (const Profile::Scope& scope : profile_.scopes) {
    scope.code->mark();
    for (const Profile::Site& site : scope.sites) {
      for (const Profile::Callee& callee : site.callees) {
        if (callee.code != nullptr) callee.code->mark();
        for (const Code* clause : callee.clauses) clause->mark();
      }
    }
  }
}

size_t CompiledLoop::get_memory_size() const {
  size_t size = sizeof(CompiledLoop);
  for (const Profile::Scope& scope : profile_.scopes) size += std::span(scope.sites).size_bytes();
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
    invocation.fuel =
        kMaxBatchTime * kFuelPerNanosecond >>
        std::bit_width<uint64_t>(
            std::clamp<int64_t>(batch.iteration_count, kMinLaneCount, loop_.costs.lane_count) - 1);
    const simd::Outcome outcome = body->run(invocation);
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
  thread_local Words buffer;
  uint64_t* const words = reserve_words(buffer, loop_.workspace_size);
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
  Costs costs = loop_.costs;
  uint64_t* const words = run_setup(call, frame);
  if (words == nullptr) return {Outcome::kMismatch, 0, -costs.entry};
  simd::Invocation invocation{.arguments = words, .context = &call};
  Batch batch{Outcome::kStopped, static_cast<int64_t>(loop_.iteration_limit.read_word(words, 0))};
  if (std::cmp_equal(batch.iteration_count, words[workspace::kMaxIterationCount]))
    batch.outcome = Outcome::kContinues;
  run_sequence(Stage::kHead, invocation, batch);
  if (batch.iteration_count < min_iteration_count_) return {Outcome::kStopped, 0, -costs.entry};
  batch.offered_count = batch.iteration_count;

  if (loop_.private_word_count) {
    thread_local Words buffer;
    invocation.private_memory =
        reserve_words(buffer, loop_.private_word_count->read_word(words, 0) * costs.lane_count);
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
  if (batch.iteration_count > 0) {
    commit_batch(loop_.commit,
                 {words, invocation.private_memory, static_cast<size_t>(costs.lane_count)},
                 batch.iteration_count, heap, frame);
  }
  heap.charge_fuel(
      1 + static_cast<size_t>((costs.lane * static_cast<double>(body_count) + costs.entry) /
                              kNanosecondsPerFuel));
  if (heap.needs_collection() || (loop_.has_inner_loops && body_count == 0)) call.request_poll();
  return batch;
}

}  // namespace alate::loops

#include "loops/nest/translator.h"

#include <algorithm>

#include "loops/nest/if_conversion.h"
#include "loops/nest/inner_batch.h"
#include "loops/nest/variables.h"
#include "loops/nest/workspace.h"
#include "loops/settings.h"
#include "loops/site_table.h"
#include "loops/translation/natural_loops.h"
#include "loops/translation/path_translator.h"

namespace alate::loops {
namespace {

using enum simd::Opcode;
using LoopHints = std::map<const Profile::Site*, VariableHints>;

/// What a nest may use before it exits at a loop head.
struct Budget {
  int64_t nanoseconds;
  int64_t allocation_size;  ///< Past the soft limit of the nursery.
  int64_t fuel;             ///< Past the next poll.
  ExitKind kind;
};
constexpr Budget kOuterBudget = {40'000, 0, 0, ExitKind::kPaused};
constexpr Budget kInnerBudget = {1'500'000, 4 << 20, 750'000, ExitKind::kAbandoned};

/// After a batch has made too little progress, this many scalar iterations precede the next.
constexpr int64_t kBatchRetryInterval = 16;
constexpr Variable kTickCounter = {HeapModel::kIterationObject, ObjectModel::kPassCount};

class NestTranslator final : PathTranslator {
 public:
  /// If `is_draft`, it only collects `hints`, and vectorizes nothing.
  NestTranslator(const Profile& profile, Nest& nest, LoopHints& hints, bool is_draft)
      : PathTranslator(profile, profile.iteration_count, nest.graph, nest.model),
        nest_(nest),
        flow_(nest.graph),
        hints_(hints),
        is_draft_(is_draft) {}

  void translate_outer_loop(int head) {
    Frame frame = make_frame(0);
    const std::vector<bool> members = find_loop_members(frame.code, head);
    frame.allowed = &members;
    frame.translates_exits = true;
    State entry = nest_.model.make_initial_state();
    instructions_.load_frame(head, entry);
    take_snapshot(frame, head, entry);
    flow_.add_check(instructions_.test_scope(entry, entry.registers[0], frame.scope));
    for (const auto& [target, states] : translate_inner_loop(frame, head, entry)) {
      for (const State& state : states) {
        take_snapshot(frame, target, state);
        flow_.get_current_block().exit.kind = ExitKind::kFinished;
      }
    }
    require_complete_translation();
    if (model_.has_access(Access::Kind::kSearch) && nest_.model.has_pair_store)
      throw Unsupported{"both searches and changes lists"};
  }

 private:
  // Frames.

  void take_snapshot(const Frame& frame, int index, State state) {
    if (model_.has_changed_dynamic_register(state))
      throw Unsupported{"has an effect or a loop inside a parameterize"};
    if (index == kReturnTarget)
      throw Unsupported{"returns by a tail call of a redefined procedure"};
    flow_.current = state.predicate;
    state.registers.resize(frame.code.register_count);
    clear_dead_registers(frame, index, state);
    Snapshot snapshot{call_positions_, caller_objects_, std::move(state)};
    snapshot.positions.push_back({frame.scope_index, index});
    flow_.set_snapshot(std::move(snapshot));
  }

  void begin_instruction(const Frame& frame, int index, const State& state) override {
    if (flow_.get_current_block().exit.snapshot_index == kNoSnapshot)
      take_snapshot(frame, index, state);
    flow_.origin.reset();
    if (!frame.scope.sites[index].pins_checks) flow_.origin = {frame.scope_index, index};
  }

  Term translate_call(const Frame& frame, int index, State& state,
                      const std::vector<Term>& operands) override {
    constexpr int kMaxRecursionDepth = 2;
    const auto has_same_code = [&](Profile::Position position) {
      return profile_.scopes[position.scope_index].code == &frame.code;
    };
    if (!get_settings().is_eager &&
        std::ranges::count_if(call_positions_, has_same_code) > kMaxRecursionDepth)
      throw std::length_error("is recursive");
    const Instruction call = frame.code.instructions[index];
    clear_dead_registers(frame, index, state);
    state.registers.resize(call.get_b());
    const int caller =
        model_.make_object(state, ObjectType::kVector, std::exchange(state.registers, {})).index;
    call_positions_.push_back({frame.scope_index, index});
    caller_objects_.push_back(caller);
    const auto pop_caller = [](NestTranslator* translator) {
      translator->call_positions_.pop_back();
      translator->caller_objects_.pop_back();
    };
    std::unique_ptr<NestTranslator, decltype(pop_caller)> caller_scope(this);
    const Term result = PathTranslator::translate_call(frame, index, state, operands);
    caller_scope.reset();
    state.registers = *std::exchange(state.fields[caller], nullptr);
    state.registers.resize(frame.code.register_count);
    // The check of the result's type may follow an effect of the callee.
    state.registers[call.get_a()] = result;
    begin_instruction(frame, index + 1, state);
    return result;
  }

  bool supports_continuations() const override { return false; }

  NestVariables make_variables() { return {flow_, nest_.model, caller_objects_}; }

  /// The indexes of the two states that have split last, in increasing order.
  std::pair<ptrdiff_t, ptrdiff_t> find_closest_paths(std::span<const State> states) const {
    std::pair<ptrdiff_t, ptrdiff_t> result;
    PredicateId latest_ancestor = -1;
    for (ptrdiff_t second = 1; second < std::ssize(states); ++second) {
      for (ptrdiff_t first = 0; first < second; ++first) {
        const PredicateId ancestor = flow_.find_common_ancestor(
            std::array{states[first].predicate, states[second].predicate});
        if (ancestor <= latest_ancestor) continue;
        latest_ancestor = ancestor;
        result = {first, second};
      }
    }
    return result;
  }

  State merge_states(std::vector<State> states) override {
    // The most frequent path passes through the fewest phis.
    std::ranges::stable_sort(states, {}, [&](const State& state) {
      return flow_.get_predicate(state.predicate).frequency;
    });
    // Two sides of one branch meet first, so that it can become a select.
    constexpr size_t kMaxNestedPathCount = 4;
    while (states.size() > 2 && states.size() <= kMaxNestedPathCount) {
      const auto [first, second] = find_closest_paths(states);
      states[first] =
          make_variables().merge_states(std::move(states[first]), std::move(states[second]));
      states.erase(states.begin() + second);
    }
    State result = std::move(states[0]);
    for (State& state : std::span(states).subspan(1))
      result = make_variables().merge_states(std::move(result), std::move(state));
    flow_.current = result.predicate;
    return result;
  }

  State merge_paths(const Frame& frame, int index, std::vector<State> states) override {
    for (const State& state : states) {
      flow_.current = state.predicate;
      begin_instruction(frame, index, state);
    }
    return merge_states(std::move(states));
  }

  // Loops.

  Edges translate_inner_loop(const Frame& frame, int head, const State& entry) override {
    const std::vector<bool> members = find_loop_members(frame.code, head);
    const size_t root_count = flow_.roots.size();
    const size_t batch_count = nest_.batches.size();
    const Unsupported obstacle = obstacle_;
    const size_t call_count = nest_.model.opaque_calls.size();
    for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
      if (std::optional<Edges> exits = try_loop(frame, {head, &members}, entry))
        return std::move(*exits);
      flow_.roots.resize(root_count);
      nest_.batches.resize(batch_count);
      nest_.model.opaque_calls.resize(call_count);
      obstacle_ = obstacle;
    }
    throw std::length_error("has variables whose structure keeps changing");
  }

  /// Returns nothing if the attempt has found a new loop variable or type.
  std::optional<Edges> try_loop(const Frame& frame, const Region& region, State entry) {
    const Predicate outer = flow_.get_predicate(entry.predicate);
    flow_.current = entry.predicate;
    entry.predicate = flow_.add_jump(outer.loop, outer.frequency);
    take_snapshot(frame, region.start, entry);
    VariableHints& hints = hints_[&frame.scope.sites[region.start]];
    NestVariables variables = make_variables();
    if (hints.empty()) {
      variables.assume_variable(kTickCounter, entry, hints);
      for (const int index : list_written_registers(frame, region)) {
        if (entry.registers[index].types != kOtherType)
          variables.assume_variable({kRegisterOwner, index}, entry, hints);
      }
    }
    const double frequency = get_frequency(frame, region.start);
    const State header = variables.begin_loop(std::move(entry), frequency, hints);
    const LoopId loop = flow_.get_predicate(header.predicate).loop;
    const NodeId countdown = flow_.add_phi(flow_.add_constant(1));
    if (outer.loop == Graph::kInvariant) flow_.add_output(workspace::kHeadCount, Graph::kFalseNode);
    const int allocation_count = nest_.model.allocation_count;
    const int call_count = nest_.model.call_count;
    Edges exits = translate_region(frame, region, header);
    auto back_edges = exits.extract(region.start);
    const std::vector<double> frequencies = list_frequencies(exits);  // A batch scales them.
    if (back_edges) {
      State last = merge_paths(frame, region.start, std::move(back_edges.mapped()));
      if (!variables.cover_state(last, hints)) return std::nullopt;
      const double cost = frequency > 0 ? flow_.estimate_cost(loop) / frequency : 1;
      add_ticks(last, flow_.add_constant(1), cost);
      const bool is_outermost = outer.loop == Graph::kInvariant;
      if (is_outermost) nest_.iteration_cost = cost;
      if (!is_draft_ && frequency > 0 && outer.frequency > 0)
        vectorize_loop({frame.scope_index, region.start}, loop, cost, countdown, last);
      take_snapshot(frame, region.start, last);
      if (!variables.cover_state(last, hints)) return std::nullopt;
      const Budget& budget = is_outermost ? kOuterBudget : kInnerBudget;
      check_time(last, budget);
      if (nest_.model.allocation_count != allocation_count)
        nest_.model.check_allocation(budget.allocation_size, budget.kind);
      if (nest_.model.call_count != call_count) nest_.model.check_fuel(budget.fuel, budget.kind);
      variables.close_phis(last);
      flow_.close_loop(loop);
    }
    size_t exit_index = 0;
    for (auto& [target, states] : exits) {
      for (State& state : states) {
        flow_.current = state.predicate;
        state.predicate = flow_.add_jump(outer.loop, frequencies[exit_index++]);
        HeapModel::clear_forwarding_slots(state);
      }
    }
    return exits;
  }

  std::vector<double> list_frequencies(const Edges& edges) const {
    std::vector<double> frequencies;
    for (const auto& [target, states] : edges) {
      for (const State& state : states)
        frequencies.push_back(flow_.get_predicate(state.predicate).frequency);
    }
    return frequencies;
  }

  void add_ticks(State& state, NodeId iteration_count, double iteration_cost) {
    const NodeId ticks = flow_.add_with_constant(
        kMultiply, iteration_count, 1 + static_cast<int64_t>(iteration_cost * kTicksPerNanosecond));
    kTickCounter.write_term(state, Term::make_fixnum(flow_.add_node(
                                       kAdd, kTickCounter.read_term(state).get_node(), ticks)));
  }

  void check_time(const State& state, const Budget& budget) {
    flow_.exit_unless(flow_.add_with_constant(kLess, kTickCounter.read_term(state).get_node(),
                                              budget.nanoseconds * kTicksPerNanosecond),
                      budget.kind);
  }

  /// If that pays, follows the scalar iteration that ends in `state` with a batch, whenever the phi
  /// `countdown` runs out. The first iteration thus makes the checks that the batch would repeat.
  void vectorize_loop(Profile::Position head, LoopId loop, double scalar_cost, NodeId countdown,
                      State& state) {
    const Predicate entry = flow_.get_predicate(flow_.get_loops()[loop].entry);
    const bool is_outermost = entry.loop == Graph::kInvariant;
    const bool is_eager = get_settings().is_eager;
    const double pass_count =
        flow_.get_predicate(flow_.get_loops()[loop].body).frequency / entry.frequency;
    // The first pass is scalar, and the last only tests for the end.
    const double batch_size =
        is_outermost ? workspace::kColumnCapacity : std::max(pass_count - 2, 0.0);
    if (is_eager ? is_outermost : batch_size * scalar_cost < InnerBatch::kMinCost) return;
    const std::unique_ptr<InnerBatch> batch = InnerBatch::create(profile_, head, nest_, state);
    if (batch == nullptr) return;
    // In nanoseconds per iteration. The cost model ignores latencies.
    constexpr double kStoreToLoadLatency = 3;
    const double latency =
        batch->has_memory_recurrence() && forwards_stores(flow_, loop) ? kStoreToLoadLatency : 0;
    const double speedup = scalar_cost / (batch->estimate_cost(batch_size) / batch_size + latency);
    // The cost model ignores that long private arrays of all lanes exceed the L1 cache.
    constexpr double kMaxCachedLength = 150;
    constexpr double kLocalityFactor = 1.5;
    // It also understates the time of a scalar nest, whose loads wait for each other.
    constexpr double kScalarFactor = 0.8;
    if (is_outermost)
      nest_.is_slower_than_batches =
          speedup > (nest_.batches.empty()                ? kScalarFactor
                     : max_batch_size_ < kMaxCachedLength ? 1
                                                          : kLocalityFactor);
    if (is_outermost || (is_eager ? batch->needs_own_site(0) : speedup <= 1)) return;
    // The entry of such a batch hardly matters, so it is no faster here than it was when timed.
    if (batch->has_inner_loops() &&
        has_lost_trials(*profile_.scopes[head.scope_index].code, head.instruction_index))
      return;
    if (!is_eager && batch->needs_own_site(batch_size))
      throw std::length_error("has an inner loop with long batches");
    if (entry.frequency > 1) max_batch_size_ = std::max(max_batch_size_, batch_size);
    flow_.scale_frequencies(loop, 1 / (batch_size + 1));
    state = merge_paths(make_frame(head.scope_index), head.instruction_index,
                        add_batch_paths(head, *batch, batch_size, scalar_cost, countdown, state));
    flow_[countdown].operands[1] = state.registers.back().get_node();
    state.registers.pop_back();
  }

  /// Returns the paths that run or skip `batch`. The last register of each is the next countdown.
  std::vector<State> add_batch_paths(Profile::Position head, InnerBatch& batch,
                                     double expected_size, double scalar_cost, NodeId countdown,
                                     State state) {
    std::vector<State> paths;
    const auto add_path = [&](NodeId next_countdown) {
      paths.push_back(state);
      paths.back().registers.push_back(Term::make_fixnum(next_countdown));
    };
    const auto skip_unless = [&](NodeId condition, NodeId next_countdown) {
      state.predicate = flow_.current = flow_.add_branch(condition, 0.98);
      add_path(next_countdown);
      ++paths.back().predicate;
    };
    const NodeId remaining_count = flow_.add_with_constant(kSubtract, countdown, 1);
    const NodeId interval = flow_.add_constant(kBatchRetryInterval);
    skip_unless(flow_.add_with_constant(kEqual, remaining_count, 0), remaining_count);
    const NodeId break_even =
        flow_.add_constant(get_settings().is_eager ? 0 : batch.find_break_even_size(scalar_cost));
    batch.compile_stages(state);
    // Aligned stores save about a fifth, and cost four scalar iterations on average.
    constexpr double kMinAlignedCostRatio = 80;
    if (batch.estimate_cost(expected_size) > kMinAlignedCostRatio * scalar_cost) {
      const NodeId misalignment = batch.add_misalignment();
      if (misalignment != Graph::kFalseNode)
        skip_unless(flow_.add_with_constant(kEqual, misalignment, 0), misalignment);
    }
    const auto [is_valid, limit] = batch.add_setup();
    skip_unless(flow_.add_and(flow_.add_node(kLess, break_even, limit), is_valid), interval);
    const NodeId count = batch.add_call(state, limit, expected_size);
    const NodeId has_progressed = flow_.add_node(kLess, Graph::kFalseNode, count);
    if (batch.has_inner_loops()) {
      // It speculates on more than scalar code does, and only an exit extends the profile.
      take_snapshot(make_frame(head.scope_index), head.instruction_index, state);
      flow_.exit_unless(has_progressed, ExitKind::kFailed);
      flow_.invalidate_snapshot();
    } else {
      skip_unless(has_progressed, interval);
    }
    batch.load_results(state, count);
    add_ticks(state, count, batch.estimate_cost(kMinLaneCount) / kMinLaneCount);
    add_path(flow_.add_select(flow_.add_node(kLess, break_even, count), flow_.add_constant(1),
                              interval));
    return paths;
  }

  Nest& nest_;
  FlowGraph& flow_;
  LoopHints& hints_;
  const bool is_draft_;
  double max_batch_size_ = 0;  ///< Of the vectorized loops that an iteration enters repeatedly.
  std::vector<Profile::Position> call_positions_;
  std::vector<int> caller_objects_;
};

std::unique_ptr<Nest> translate_pass(const Profile& profile, int head, LoopHints& hints,
                                     FallbackSites& fallback_sites, const Nest* draft) {
  auto nest = std::make_unique<Nest>();
  if (draft != nullptr) {
    nest->model.forwarding_slots =
        assign_forwarding_slots(draft->graph, draft->model.float_accesses);
  }
  nest->model.fallback_sites = &fallback_sites;
  nest->model.has_opaque_stores = profile.has_opaque_stores;
  try {
    NestTranslator(profile, *nest, hints, /*is_draft=*/draft == nullptr).translate_outer_loop(head);
  } catch (Unsupported& failure) {
    failure.objects.clear();  // A nest allocates them by itself.
    fallback_sites.add_blamed_sites(nest->model, failure);
    throw;
  } catch (const std::length_error& error) {
    throw Unsupported{error.what()};
  }
  nest->model.fallback_sites = nullptr;
  return nest;
}

/// A nest gains too little on the rest of such an iteration.
void require_few_opaque_calls(const Nest& nest) {
  constexpr double kMaxShare = 0.2;
  double cost = 0;
  for (const auto& [block, call_cost] : nest.model.opaque_calls)
    cost += nest.graph.get_predicate(block).frequency * call_cost;
  if (cost > kMaxShare * nest.iteration_cost && !get_settings().is_eager)
    throw Unsupported{"spends much of its time in calls that it cannot inline"};
}

}  // namespace

std::unique_ptr<Nest> translate_nest(const Profile& profile, int head) {
  FallbackSites fallback_sites;
  std::unique_ptr<Nest> nest = fallback_sites.repeat_translation([&] {
    LoopHints hints;
    const std::unique_ptr<Nest> draft =
        translate_pass(profile, head, hints, fallback_sites, nullptr);
    return translate_pass(profile, head, hints, fallback_sites, draft.get());
  });
  require_few_opaque_calls(*nest);
  convert_branches_to_selects(nest->graph);
  return nest;
}

}  // namespace alate::loops

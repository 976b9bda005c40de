#include "loops/compiled_formula.h"
#include "loops/lowering/exports.h"

namespace alate::loops {
namespace {

using enum simd::Opcode;
using simd::ValueId;

/// Appends one stage to a program.
class StageEmitter {
 public:
  StageEmitter(const Translation& translation, const Schedule& schedule, Exports& exports,
               Stage stage, simd::Program& program, LoweredLoop& loop, int vector_width)
      : graph_(translation.graph),
        lanes_(translation.model.lanes),
        schedule_(schedule),
        exports_(exports),
        stage_(stage),
        program_(program),
        loop_(loop),
        vector_width_(vector_width),
        values_(graph_.get_node_count(), simd::kNoValue),
        is_live_(graph_.get_node_count()),
        loop_nodes_(graph_.get_loops().size()) {
    for (size_t index = 0; index < schedule.store_stages.size(); ++index) {
      const Access& access = translation.model.accesses[index];
      if (access.is_store() && schedule.store_stages[index] == stage) stores_.push_back(&access);
    }
    for (const NodeId root : graph_.roots) {
      if (stage != Stage::kSetup && schedule.stages[root] == Stage::kSetup) {
        checked_conditions_[graph_[root].operands[0]] = Graph::kInvariant;
      }
    }
    find_live_nodes();
  }

  bool is_empty() const { return std::ranges::count(is_live_, true) == 0; }

  void emit_setup() {
    emit_nodes(Graph::kInvariant);
    for (const NodeId id : outputs_) emit_output(exports_.request_node(id), get_value(id));
  }

  /// Emits a loop over the iterations, which counts those that pass their checks.
  void emit_sequence() {
    import_invariants();
    const ValueId zero = emit_constant(0);
    const ValueId one = emit_constant(1);
    const ValueId count = emit_argument(workspace::kIterationCount);
    const bool is_head = stage_ == Stage::kHead;
    iteration_ = zero;
    for (const NodeId id : outputs_) {
      if (is_head) emit_column_store(exports_.request_node(id), graph_[id].operands[0]);
    }
    emit_output(workspace::kCompletedCount, zero);
    program_.append(kIf, program_.append(kLess, zero, count));
    program_.append(kLoop);
    iteration_ = program_.append(kPhi, zero);
    emit_nodes(Graph::kEachIteration);
    emit_stores();
    for (const NodeId id : outputs_) {
      emit_column_store(exports_.request_node(id) + is_head, is_head ? graph_[id].operands[1] : id);
    }
    const ValueId next = program_.append(kAdd, iteration_, one);
    program_.instructions[iteration_].operands[1] = next;
    emit_output(workspace::kCompletedCount, next);
    program_.append(kEndLoop, program_.append(kLess, next, count));
    program_.append(kEndIf);
    loop_.costs.lane += kSequenceCost;
  }

  void emit_body() {
    import_invariants();
    program_.append(kBody);
    iteration_ = program_.append(kIteration);
    emit_nodes(Graph::kEachIteration);
    const std::vector<simd::Instruction> reductions = prepare_reductions();
    emit_stores();
    for (const simd::Instruction& reduction : reductions) program_.append(reduction);
    for (const NodeId id : outputs_) emit_column_store(exports_.request_node(id), id);
  }

 private:
  static constexpr double kSequenceCost = 0.3;
  /// Cheaper varying code runs even if no lane needs it, because a kIf ends a fused sequence.
  static constexpr double kMinSkippedCost = 4;

  bool is_local(NodeId id) const {
    return schedule_.stages[id] == stage_ || graph_[id].opcode == kIteration ||
           (stage_ == Stage::kHead && schedule_.stages[id] == Stage::kBody);
  }

  bool is_varying(NodeId id) const {
    return stage_ == Stage::kBody && schedule_.is_varying[graph_.resolve_copies(id)];
  }
  NodeId get_mask(PredicateId predicate) const { return graph_.get_predicate(predicate).mask; }

  bool is_checked(NodeId condition, PredicateId predicate) const {
    if (condition == Graph::kTrueNode) return true;
    const Node& node = graph_[condition];
    if (node.opcode == kAnd)
      return is_checked(node.operands[0], predicate) && is_checked(node.operands[1], predicate);
    const auto found = checked_conditions_.find(condition);
    return found != checked_conditions_.end() && graph_.implies(predicate, found->second);
  }

  void mark_live(std::vector<NodeId> pending) {
    while (!pending.empty()) {
      const NodeId id = graph_.resolve_copies(pending.back());
      pending.pop_back();
      if (id == kNoNode || is_live_[id]) continue;
      is_live_[id] = true;
      if (!is_local(id)) continue;
      const Node& node = graph_[id];
      std::ranges::copy(node.get_inputs(), std::back_inserter(pending));
      if (stage_ == Stage::kBody) {
        for (PredicateId region = get_region(id); region > Graph::kEachIteration;
             region = get_parent_region(region))
          pending.push_back(get_mask(region));
      } else if (graph_.get_loop(id) > Graph::kEachIteration || node.opcode == kLoadPrivate ||
                 node.opcode == kStorePrivate) {
        throw Unsupported{
            "has an inner loop or a new vector that depends on the previous iteration"};
      } else if (needs_predicate(node)) {
        pending.push_back(get_mask(node.predicate));
      }
    }
  }

  void find_live_nodes() {
    std::vector<NodeId> roots = outputs_ = exports_.list_nodes(stage_);
    for (const Access* store : stores_) {
      roots.insert(roots.end(), {store->address.object, store->address.index,
                                 store->content.get_node(), get_mask(store->predicate)});
    }
    for (const auto& [next, reduction] : schedule_.reductions) {
      if (stage_ != Stage::kBody) break;
      roots.push_back(reduction.term);
      for (const auto& [condition, expected] : reduction.conditions) roots.push_back(condition);
    }
    mark_live(std::exchange(roots, {}));
    // The head also makes the checks that cost it nothing, so that it stops at the end of a list.
    std::ranges::copy_if(graph_.roots, std::back_inserter(roots), [&](NodeId id) {
      if (stage_ != Stage::kHead) return schedule_.stages[id] == stage_;
      return graph_[id].opcode == kCheck && graph_[id].predicate == Graph::kEachIteration &&
             is_local(id) && is_live_[graph_[id].operands[0]];
    });
    mark_live(std::move(roots));
    for (NodeId id = 0; id < graph_.get_node_count(); ++id) {
      if (!is_live_[id] || (!is_local(id) && graph_.is_invariant(id))) continue;
      LoopId loop = graph_.get_loop(id);
      if (graph_[id].opcode == kEndLoop)
        loop = graph_.get_predicate(graph_.get_loops()[loop].entry).loop;
      (is_local(id) ? loop_nodes_[loop] : imported_columns_).push_back(id);
    }
  }

  /// The innermost predicate of a node that the body can evaluate. A kEndLoop stands for its loop.
  PredicateId get_region(NodeId id) const {
    PredicateId predicate = graph_[id].predicate;
    if (graph_[id].opcode == kEndLoop) predicate = graph_.get_predicate(predicate).parent;
    return schedule_.stages[get_mask(predicate)] == Stage::kTail ? get_parent_region(predicate)
                                                                 : predicate;
  }

  PredicateId get_parent_region(PredicateId predicate) const {
    do {
      predicate = graph_.get_predicate(predicate).parent;
    } while (schedule_.stages[get_mask(predicate)] == Stage::kTail);
    return predicate;
  }

  ValueId get_value(NodeId id) const {
    return id == kNoNode ? simd::kNoValue : values_[graph_.resolve_copies(id)];
  }
  ValueId get_mask_value(NodeId mask) const {
    return mask == Graph::kTrueNode ? simd::kNoValue : get_value(mask);
  }
  ValueId emit_constant(int64_t bits) {
    return program_.append({.opcode = kConstant, .immediate = bits});
  }
  ValueId emit_argument(size_t offset) {
    return program_.append({.opcode = kArgument, .immediate = static_cast<int64_t>(offset)});
  }
  void emit_output(size_t offset, ValueId value) {
    program_.append({kReduce, {value, kNoNode, kNoNode}, kNoNode, static_cast<int64_t>(offset)});
  }

  void import_invariants() {
    workspace_ = emit_argument(workspace::kAddress);
    for (NodeId id = 0; id < graph_.get_node_count(); ++id) {
      if (!is_live_[id] || !graph_.is_invariant(id)) continue;
      const bool is_leaf = graph_[id].opcode == kConstant || graph_[id].opcode == kArgument;
      values_[id] =
          is_leaf ? program_.append(graph_[id]) : emit_argument(exports_.request_node(id));
    }
  }

  void import_column(NodeId id) {
    const int64_t offset = exports_.request_node(id) * sizeof(uint64_t);
    const bool is_body = stage_ == Stage::kBody;
    values_[id] = program_.append({is_body ? kLoadConsecutive : kLoad,
                                   {workspace_, is_body ? kNoNode : iteration_, kNoNode},
                                   kNoNode,
                                   offset});
  }

  void emit_column_store(size_t column, NodeId id) {
    const int64_t offset = column * sizeof(uint64_t);
    program_.append(
        stage_ == Stage::kBody
            ? simd::Instruction{kStoreConsecutive,
                                {workspace_, get_value(id), kNoNode},
                                kNoNode,
                                offset}
            : simd::Instruction{kStore, {workspace_, iteration_, get_value(id)}, kNoNode, offset});
  }

  /// 1 or -1 if `index` is a uniform value plus or minus the number of the iteration, and else 0.
  int find_direction(NodeId index) const {
    if (index == kNoNode || !is_varying(index)) return 0;
    const Node& node = graph_[graph_.resolve_copies(index)];
    const auto [a, b, c] = node.operands;
    if (node.opcode == kIteration) {
      const int64_t step = graph_.get_constant(b).value_or(0);
      return std::abs(step) == 1 ? static_cast<int>(step) : 0;
    }
    if ((node.opcode != kAdd && node.opcode != kSubtract) || is_varying(a) == is_varying(b))
      return 0;
    return find_direction(a) + (node.opcode == kAdd ? 1 : -1) * find_direction(b);
  }

  ValueId emit_first_index(NodeId index) {
    if (!is_varying(index)) return get_value(index);
    const Node& node = graph_[graph_.resolve_copies(index)];
    const ValueId first = emit_first_index(node.operands[0]);
    return node.opcode == kIteration
               ? first
               : program_.append(node.opcode, first, emit_first_index(node.operands[1]));
  }

  /// Turns the kLoad or kStore `instruction` into a consecutive one, if possible.
  void select_addressing(simd::Instruction& instruction, NodeId object, NodeId index) {
    const int direction = find_direction(index);
    if (is_varying(object) || direction == 0) return;
    const ValueId offset =
        program_.append({kShiftLeft, {emit_first_index(index), kNoNode, kNoNode}, kNoNode, 3});
    const Operation load = direction > 0 ? kLoadConsecutive : kLoadDescending;
    const Operation store = direction > 0 ? kStoreConsecutive : kStoreDescending;
    instruction.opcode = instruction.opcode == kLoad ? load : store;
    instruction.operands = {program_.append(kAdd, get_value(object), offset),
                            instruction.operands[2], kNoNode};
  }

  /// Emits the masks of the reductions, and returns their effects.
  std::vector<simd::Instruction> prepare_reductions() {
    std::vector<simd::Instruction> effects;
    for (const auto& [next, reduction] : schedule_.reductions) {
      ValueId mask = simd::kNoValue;
      for (const auto& [condition, expected] : reduction.conditions) {
        ValueId test = get_value(condition);
        if (!expected) test = program_.append(kXor, test, emit_constant(-1));
        mask = mask == simd::kNoValue ? test : program_.append(kAnd, mask, test);
      }
      effects.push_back({kReduce,
                         {get_value(reduction.term), kNoNode, kNoNode},
                         mask,
                         exports_.request_node(reduction.total),
                         reduction.reducer});
      loop_.costs.lane += kSequenceCost;
    }
    return effects;
  }

  void emit_stores() {
    std::vector<simd::Instruction> effects;
    for (const Access* store : stores_) {
      const auto [type, object, index] = store->address;
      const int64_t offset = get_first_word_offset(get_tag(type));
      effects.push_back(
          {kStore,
           {get_value(object), get_value(index), get_value(store->content.get_node())},
           get_mask_value(get_mask(store->predicate)),
           offset});
      select_addressing(effects.back(), object, index);
      loop_.costs.lane += get_vector_cost(effects.back().opcode, vector_width_);
    }
    for (const simd::Instruction& effect : effects) program_.append(effect);
  }

  void add_cost(NodeId id, Operation operation) {
    Costs& costs = loop_.costs;
    const LaneHeap::CallCost* call_cost = lanes_.find_call_cost(id);
    const double cost = call_cost ? call_cost->lane : get_scalar_cost(operation);
    const Predicate& predicate = graph_.get_predicate(graph_[id].predicate);
    if (call_cost != nullptr) {
      costs.scalar_iteration += call_cost->scalar * predicate.frequency;
    } else if (cost >= 1 && (stage_ != Stage::kSetup || operation != kCall)) {
      // The scalar tier has inline code for most invariant callbacks.
      costs.scalar_iteration += cost * predicate.frequency;
    } else if (graph_.get_loops()[predicate.loop].is_builtin && simd::has_float_result(operation)) {
      costs.scalar_iteration += cost * predicate.frequency;  // The profile has not counted it.
    }
    if (stage_ != Stage::kBody) {
      (stage_ == Stage::kSetup ? costs.entry : costs.lane) += cost;
      return;
    }
    // Lanes that take different branches run all of them.
    const double frequency =
        is_varying(predicate.mask)
            ? graph_.get_predicate(graph_.get_loops()[predicate.loop].body).frequency
            : predicate.frequency;
    if (call_cost != nullptr && is_varying(id)) {
      costs.lane += predicate.frequency * cost + frequency * get_vector_cost(kLoad, vector_width_);
    } else if (is_varying(id)) {
      if (operation == kStoreOwned &&
          (frequency >= LoweredLoop::kMinLongFrequency || lanes_.is_claimed_store(id)))
        loop_.owned_store_count += frequency;
      costs.lane += frequency * get_vector_cost(operation, vector_width_);
    } else {
      costs.lane_group += frequency * cost;
    }
  }

  /// Words are all immediate floats if their conjunction has that tag, so one check serves a
  /// region.
  bool try_defer_tag_check(NodeId id) {
    if (graph_[id].opcode != kCheck || !is_varying(id)) return false;
    const auto has_tag_operand = [&](NodeId user, Operation operation) {
      return graph_[user].opcode == operation &&
             graph_.get_constant(graph_[user].operands[1]) == int64_t{kFloatTag};
    };
    const NodeId condition = graph_[id].operands[0];
    const NodeId tag = graph_[condition].operands[0];
    if (!has_tag_operand(condition, kEqual) || !has_tag_operand(tag, kAnd)) return false;
    const ValueId word = get_value(graph_[tag].operands[0]);
    unchecked_tags_ =
        unchecked_tags_ == simd::kNoValue ? word : program_.append(kAnd, unchecked_tags_, word);
    unchecked_mask_ = get_mask(graph_[id].predicate);
    return true;
  }

  void emit_tag_check() {
    if (unchecked_tags_ == simd::kNoValue) return;
    const ValueId tag = emit_constant(kFloatTag);
    const ValueId bits = program_.append(kAnd, std::exchange(unchecked_tags_, simd::kNoValue), tag);
    program_.append({kCheck,
                     {program_.append(kEqual, bits, tag), kNoNode, kNoNode},
                     is_varying(unchecked_mask_) ? get_value(unchecked_mask_) : simd::kNoValue});
  }

  /// Whether `id` is a lookup of a uniform key in each lane's own list or table, or the like.
  bool should_cache_call(NodeId id) const {
    const auto is_fixed = [&](NodeId operand) {
      return !is_varying(operand) || graph_.get_loop(operand) == Graph::kEachIteration;
    };
    return lanes_.is_cacheable(id) && is_varying(id) &&
           graph_.get_loop(id) > Graph::kEachIteration &&
           std::ranges::all_of(graph_[id].operands, is_fixed);
  }

  /// `is_reached` says that some lane satisfies the node's predicate.
  void emit_node(NodeId id, bool is_reached) {
    const Node& node = graph_[id];
    if (is_reached && try_defer_tag_check(id)) return;
    if (node.opcode == kEndLoop) {
      emit_tag_check();
      return emit_inner_loop(graph_.get_loop(id));
    }
    const auto [a, b, c] = node.operands;
    simd::Instruction instruction{
        node.opcode, {get_value(a), get_value(b), get_value(c)}, kNoNode, node.immediate};
    if (node.opcode == kIteration) {
      const int64_t step = graph_.get_constant(b).value_or(0);
      instruction.opcode = step == -1 ? kSubtract : kAdd;
      instruction.operands[1] =
          std::abs(step) == 1 ? iteration_ : program_.append(kMultiply, iteration_, get_value(b));
    } else if (node.opcode == kLoad) {
      if (!is_checked(node.mask, is_reached ? node.predicate : Graph::kInvariant))
        instruction.mask = get_value(node.mask);
      select_addressing(instruction, a, b);
    } else if (needs_predicate(node)) {
      // The rows of a PassLog are written in all lanes.
      const bool is_unmasked = node.opcode == kStorePrivate && node.mask == Graph::kTrueNode;
      const NodeId mask = get_mask(node.predicate);
      // A failure must name a lane, and a private store must leave the other lanes unchanged.
      const bool selects_lanes =
          is_varying(mask) &&
          (node.opcode == kLoadPrivate ? is_varying(a)
                                       : is_varying(id) || node.opcode == kStorePrivate ||
                                             node.opcode == kStoreOwned || a == Graph::kFalseNode);
      if (!is_unmasked && (selects_lanes || !is_reached)) instruction.mask = get_mask_value(mask);
      if (should_cache_call(id)) instruction.opcode = kCallCached;
      if (CompiledFormula::is_call(node) && is_varying(id)) instruction.opcode = kCallFormula;
      if (node.opcode == kCheck && !is_varying(a)) checked_conditions_.emplace(a, node.predicate);
    }
    values_[id] = program_.append(instruction);
    add_cost(id, instruction.opcode);
  }

  bool is_worth_skipping(NodeId mask, std::span<const NodeId> nodes) const {
    double cost = 0;
    for (const NodeId id : nodes) {
      const Operation operation = graph_[id].opcode;
      if (operation == kEndLoop || (operation >= kLoadPrivate && operation <= kStoreOwned))
        return true;
      cost += get_scalar_cost(operation);
    }
    return cost >= (is_varying(mask) ? kMinSkippedCost : 1);
  }

  /// Emits `nodes`, which lie in `region` or in the regions inside it. `is_reached` says that some
  /// lane satisfies `region`.
  void emit_region(std::span<const NodeId> nodes, PredicateId region, bool is_reached) {
    const NodeId mask = get_mask(region);
    // The outermost region around a node that has another mask, or else `region`.
    const auto find_child = [&](NodeId id) {
      PredicateId child = region;
      for (PredicateId inner = get_region(id); inner > region; inner = get_parent_region(inner)) {
        if (get_mask(inner) != mask) child = inner;
      }
      return child;
    };
    while (!nodes.empty()) {
      const PredicateId child = find_child(nodes.front());
      const std::span run(nodes.begin(), std::ranges::find_if(nodes, [&](NodeId id) {
                            return find_child(id) != child;
                          }));
      nodes = nodes.subspan(run.size());
      if (child == region) {
        for (const NodeId id : run)
          emit_node(id, is_reached && mask == get_mask(graph_[id].predicate));
        emit_tag_check();
        continue;
      }
      const bool is_skipped = is_worth_skipping(get_mask(child), run);
      if (is_skipped) program_.append(kIf, get_value(get_mask(child)));
      emit_region(run, child, is_skipped);
      if (is_skipped) program_.append(kEndIf);
    }
  }

  void emit_nodes(LoopId loop) {
    std::vector<NodeId>& nodes = loop_nodes_[loop];
    const auto others = std::stable_partition(nodes.begin(), nodes.end(),
                                              [&](NodeId id) { return graph_[id].opcode == kPhi; });
    const std::span phis(nodes.begin(), others);
    for (const NodeId phi : phis)
      values_[phi] = program_.append(kPhi, get_value(graph_[phi].operands[0]));
    for (const NodeId id : std::exchange(imported_columns_, {})) import_column(id);
    const PredicateId body = graph_.get_loops()[loop].body;
    if (stage_ == Stage::kBody) {
      emit_region({others, nodes.end()}, body, /*is_reached=*/true);
    } else {
      for (const NodeId id : std::span(others, nodes.end()))
        emit_node(id, get_mask(graph_[id].predicate) == get_mask(body));
    }
    for (const NodeId phi : phis)
      program_.instructions[values_[phi]].operands[1] = get_value(graph_[phi].operands[1]);
  }

  void emit_inner_loop(LoopId loop) {
    constexpr double kBuiltinCallCost = 8;
    if (const Loop& info = graph_.get_loops()[loop]; info.is_builtin)
      loop_.costs.scalar_iteration += kBuiltinCallCost * graph_.get_predicate(info.entry).frequency;
    loop_.has_inner_loops = true;
    program_.append(kLoop);
    emit_nodes(loop);
    double cost = 1;
    for (const NodeId id : loop_nodes_[loop]) {
      if (is_varying(id))
        cost += get_vector_cost(graph_[id].opcode, vector_width_) * kFuelPerNanosecond;
    }
    const NodeId mask = graph_[graph_.get_loops()[loop].end].operands[0];
    program_.append(
        {kEndLoop, {get_value(mask), kNoNode, kNoNode}, kNoNode, static_cast<int64_t>(cost)});
  }

  const Graph& graph_;
  const LaneHeap& lanes_;
  const Schedule& schedule_;
  Exports& exports_;
  const Stage stage_;
  simd::Program& program_;
  LoweredLoop& loop_;
  const int vector_width_;
  std::vector<ValueId> values_;
  std::vector<bool> is_live_;
  std::vector<std::vector<NodeId>> loop_nodes_;
  std::vector<NodeId> imported_columns_;
  std::vector<NodeId> outputs_;

  std::vector<const Access*> stores_;
  std::map<NodeId, PredicateId> checked_conditions_;
  ValueId unchecked_tags_ = simd::kNoValue;
  NodeId unchecked_mask_ = kNoNode;
  ValueId workspace_ = simd::kNoValue;
  ValueId iteration_ = simd::kNoValue;
};

}  // namespace

void emit_stage(const Translation& translation, const Schedule& schedule, Exports& exports,
                Stage stage, LoweredLoop& loop, int vector_width) {
  simd::Program& program = loop.programs[static_cast<size_t>(stage)];
  StageEmitter emitter(translation, schedule, exports, stage, program, loop, vector_width);
  if (emitter.is_empty()) return;
  if (stage == Stage::kBody) {
    emitter.emit_body();
  } else {
    stage == Stage::kSetup ? emitter.emit_setup() : emitter.emit_sequence();
    program.append(kBody);
  }
}

}  // namespace alate::loops

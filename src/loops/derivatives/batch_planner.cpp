// The active nodes are divided into *statements*. A node that only one statement of its own loop
// and stage uses is a part of that statement, and needs no register.
#include "loops/derivatives/batch_planner.h"

#include <algorithm>
#include <set>

#include "loops/derivatives/chain_rule.h"
#include "loops/derivatives/derivative_plan.h"
#include "loops/derivatives/imports.h"
#include "loops/derivatives/pass_log.h"
#include "simd/invocation.h"

namespace alate::loops {
namespace {

using enum simd::Opcode;
using Kind = RowOperation::Kind;

// In nanoseconds: an operation of the native tier with its sweep, and a RowOperation per lane.
constexpr double kScalarOperationCost = 9;
constexpr double kRowOperationCost = 0.2;
constexpr double kSequentialOperationCost = 2;
constexpr double kBatchCost = 300;

/// A LoopId of the body, or one of the following.
using Scope = int;
constexpr Scope kSetupScope = -1;
constexpr Scope kTailScope = -2;

constexpr RowOperand kUnitPartial = {RowOperand::Kind::kConstant, std::bit_cast<uint64_t>(1.0)};

bool is_carried_phi(const Node& node) {
  return node.opcode == kPhi && node.predicate == Graph::kEachIteration;
}

/// A DerivativePlan that lacks its locations.
struct DerivativeDraft {
  DerivativePlan plan;
  std::vector<NodeId> word_nodes;
  std::vector<NodeId> row_nodes;
  Costs costs;                  ///< Beyond those of the programs.
  double logged_row_count = 0;  ///< Per batch, by the profile.
};

class BatchPlanner {
 public:
  BatchPlanner(Translation& translation, Schedule& schedule)
      : translation_(translation),
        graph_(translation.graph),
        schedule_(schedule),
        activity_(graph_),
        chain_rule_(graph_, activity_, std::bind_front(&BatchPlanner::build_node, this)),
        is_needed_(graph_.get_node_count()),
        owners_(graph_.get_node_count(), kNoOwner) {}

  /// Returns nothing if no result of the loop is active.
  std::optional<DerivativeDraft> make_draft(size_t register_count) {
    find_outputs(register_count);
    if (outputs_.empty() && !plan_.commits_private_derivatives) return std::nullopt;
    find_needed_nodes();
    divide_into_statements();
    // The invariants come first, because the others need their words.
    std::ranges::stable_sort(statements_, {}, [](const Statement& statement) {
      return std::pair(statement.scope != kSetupScope, statement.position);
    });
    ensure_block(Graph::kEachIteration);
    for (const Statement& statement : statements_) add_statement(statement);
    for (const NodeId phi : carried_phis_) add_recurrence(phi);
    plan_.output_registers.resize(is_needed_.size());
    for (const NodeId id : outputs_)
      plan_.output_registers[id] = ensure_register(graph_.resolve_copies(id));
    finish_blocks();
    finish_tail();
    update_schedule();
    return std::move(draft_);
  }

 private:
  static constexpr int kNoOwner = -1;
  static constexpr int kSharedOwner = -2;

  /// Sets `target` to the derivative of `root`, or else is `operation`.
  struct Statement {
    Scope scope;
    NodeId position;
    NodeId root = kNoNode;
    uint32_t target = DerivativePlan::kZeroRegister;
    bool defines_root = false;  ///< `target` is the register of `root`.
    NodeId access = kNoNode;    ///< A private load, or the store that follows.
  };

  struct Block {
    std::vector<std::pair<NodeId, RowOperation>> operations;  ///< With their positions.
    std::vector<NodeId> words;
    std::vector<NodeId> rows;
    uint32_t index = 0;
  };

  // Outputs.

  void add_output(const CommitPlan::Recipe& recipe, ObjectType destination = kPairType) {
    const auto id = static_cast<NodeId>(recipe.index);
    const bool is_number = recipe.representation == Representation::kFloat ||
                           recipe.representation == Representation::kNumber;
    if (!is_number || !activity_.is_active(id)) return;
    if (destination == ObjectType::kF64Vector) activity_.require_plain(id);
    outputs_.push_back(id);
  }

  void find_outputs(size_t register_count) {
    Exports exports(graph_, schedule_, register_count);
    const CommitPlan commit = plan_commit(translation_, schedule_, exports);
    for (const Stage stage : {Stage::kSetup, Stage::kHead, Stage::kBody, Stage::kTail}) {
      for (const NodeId id : exports.list_nodes(stage)) activity_.require_intact(id);
    }
    const auto check_predicate = [&](PredicateId id) {
      activity_.require_intact(graph_.get_predicate(id).mask);
    };
    for (const NodeId root : graph_.roots) {
      activity_.require_intact(root);
      check_predicate(graph_[root].predicate);
    }
    for (size_t index = 0; index < schedule_.store_stages.size(); ++index) {
      const Access& store = translation_.model.accesses[index];
      if (!store.is_store() || schedule_.store_stages[index] == Stage::kCommit) continue;
      activity_.require_intact(store.address.object);
      activity_.require_intact(store.address.index);
      activity_.require_plain(store.content.get_node());
      check_predicate(store.predicate);
    }
    for (const auto& store : commit.stores) add_output(store.content, store.destination.type);
    for (const auto& variable : commit.variables)
      add_output(variable.next, variable.destination.type);
    for (const auto& object : commit.objects) {
      for (const CommitPlan::Recipe& field : object.fields) add_output(field);
    }
    plan_.commits_private_derivatives =
        commit.reads_private_memory && activity_.has_active_private_memory();
    for (const auto& array : commit.scratch_arrays) {
      if (plan_.commits_private_derivatives && array.type == ObjectType::kF64Vector)
        throw Unsupported{"has both differentiated vectors and a plain work vector"};
    }
  }

  // Statements.

  Scope get_scope(NodeId id) const {
    const Stage stage = schedule_.stages[id];
    if (stage == Stage::kTail && graph_.get_loop(id) != Graph::kEachIteration)
      throw Unsupported{"has an inner loop that depends on the previous iteration"};
    return stage == Stage::kSetup  ? kSetupScope
           : stage == Stage::kTail ? kTailScope
                                   : graph_.get_loop(id);
  }
  LoopId get_parent_loop(LoopId loop) const {
    return graph_.get_predicate(graph_.get_loops()[loop].entry).loop;
  }

  /// Also adds the statements for the phis and the private stores.
  void find_needed_nodes() {
    std::vector<NodeId> pending = outputs_;
    const auto add_private_stores = [&] {
      if (std::exchange(plan_.has_private_derivatives, true)) return;
      for (const NodeId id : graph_.roots) {
        if (graph_[id].opcode != kStorePrivate) continue;
        const NodeId content = graph_[id].operands[1];
        pending.push_back(content);
        add_copy({get_scope(id), id, content, activity_.is_active(content) ? add_register() : 0,
                  false, id});
      }
    };
    if (plan_.commits_private_derivatives) add_private_stores();
    while (!pending.empty()) {
      const NodeId id = graph_.resolve_copies(pending.back());
      pending.pop_back();
      if (!activity_.is_active(id) || is_needed_[id]) continue;
      is_needed_[id] = true;
      std::ranges::copy(activity_.list_sources(id), std::back_inserter(pending));
      if (graph_[id].opcode == kPhi) add_phi_statements(id);
      if (graph_[id].opcode != kLoadPrivate) continue;
      statements_.push_back({get_scope(id), id, kNoNode, ensure_register(id), false, id});
      add_private_stores();
    }
  }

  void add_phi_statements(NodeId phi) {
    const auto [initial, next, unused] = graph_[phi].operands;
    const uint32_t current = ensure_register(phi);
    if (is_carried_phi(graph_[phi])) {
      carried_phis_.push_back(phi);
      for (const NodeId source : activity_.list_sources(phi)) owners_[source] = kSharedOwner;
      return;
    }
    const LoopId loop = get_scope(phi);
    const uint32_t incoming = add_register();
    add_copy({get_parent_loop(loop), graph_.get_loops()[loop].end, initial, incoming});
    add_operation(loop, phi, {Kind::kAddRegister, true, current, incoming, kUnitPartial});
    add_copy({loop, INT32_MAX, next, incoming});
  }

  void add_copy(Statement statement) {
    statement.root = graph_.resolve_copies(statement.root);
    statements_.push_back(statement);
    if (activity_.is_active(statement.root)) record_use(statement.root, statements_.size() - 1);
  }

  void record_use(NodeId id, size_t statement_index) {
    const auto user = static_cast<int>(statement_index);
    const bool is_private = (owners_[id] == kNoOwner || owners_[id] == user) &&
                            get_scope(id) == statements_[statement_index].scope;
    owners_[id] = is_private ? user : kSharedOwner;
  }

  void divide_into_statements() {
    for (const NodeId id : outputs_) owners_[graph_.resolve_copies(id)] = kSharedOwner;
    for (auto id = static_cast<NodeId>(is_needed_.size()); id-- > 0;) {
      if (!is_needed_[id]) continue;
      draft_.costs.scalar_iteration +=
          kScalarOperationCost * graph_.get_predicate(graph_[id].predicate).frequency;
      if (registers_.contains(id)) continue;
      size_t owner = owners_[id];
      if (owners_[id] == kSharedOwner) {
        owner = statements_.size();
        const Scope scope = get_scope(id);
        statements_.push_back(
            {scope, id, id, scope == kSetupScope ? 0 : ensure_register(id), true});
      }
      for (const NodeId source : activity_.list_sources(id)) record_use(source, owner);
    }
  }

  // Nodes.

  NodeId build_node(const simd::Instruction& instruction) {
    const auto is_invariant = [&](NodeId id) { return id == kNoNode || graph_.is_invariant(id); };
    if (std::ranges::all_of(instruction.operands, is_invariant)) {
      graph_.current = Graph::kInvariant;
      return graph_.add_node(instruction);
    }
    // A hoisted node would follow the inner loop that uses it.
    const auto [entry, is_new] = built_nodes_.try_emplace({loop_, instruction});
    if (is_new) entry->second = add_pinned_node(loop_, instruction);
    return entry->second;
  }

  NodeId add_pinned_node(LoopId loop, const simd::Instruction& instruction) {
    graph_.current = graph_.get_loops()[loop].body;
    return graph_.add_pinned_node(instruction);
  }

  void update_schedule() {
    for (auto id = static_cast<NodeId>(schedule_.stages.size()); id < graph_.get_node_count();
         ++id) {
      Stage stage = graph_.is_invariant(id) ? Stage::kSetup : Stage::kBody;
      bool is_varying = false;
      for (const NodeId operand : graph_[id].operands) {
        if (operand == kNoNode) continue;
        stage = std::max(stage, schedule_.stages[operand]);
        is_varying |= schedule_.is_varying[operand];
      }
      schedule_.stages.push_back(stage);
      schedule_.is_varying.push_back(is_varying);
    }
  }

  // Operations.

  static LoopId get_record_loop(Scope scope) { return std::max(scope, Graph::kEachIteration); }

  Block& ensure_block(LoopId loop) {
    const auto [entry, is_new] = blocks_.try_emplace(loop);
    if (!is_new) return entry->second;
    const uint32_t index = entry->second.index = blocks_.size() - 1;
    if (loop != Graph::kEachIteration) inner_loops_.emplace_back(loop, index);
    if (loop != Graph::kEachIteration) ensure_block(get_parent_loop(loop));
    return entry->second;
  }

  RowOperand make_operand(Scope scope, NodeId id) {
    id = graph_.resolve_copies(id);
    activity_.require_intact(id);
    if (const auto bits = graph_.get_constant(id))
      return {RowOperand::Kind::kConstant, static_cast<uint64_t>(*bits)};
    update_schedule();
    const LoopId loop = get_record_loop(scope);
    const bool is_row =
        loop == Graph::kEachIteration ? !graph_.is_invariant(id) : bool{schedule_.is_varying[id]};
    std::vector<NodeId>& nodes = is_row ? ensure_block(loop).rows : ensure_block(loop).words;
    const size_t index = std::ranges::find(nodes, id) - nodes.begin();
    if (index == nodes.size()) nodes.push_back(id);
    return {is_row ? RowOperand::Kind::kRow : RowOperand::Kind::kWord, index};
  }

  uint32_t add_register() { return plan_.register_count++; }

  uint32_t ensure_register(NodeId id) {
    const auto [entry, is_new] = registers_.try_emplace(id, plan_.register_count);
    if (!is_new) return entry->second;
    const uint32_t target = add_register();
    if (get_scope(id) == kSetupScope)
      add_operation(Graph::kEachIteration, 0,
                    {Kind::kAddNode, true, target, 0, kUnitPartial, invariant_nodes_.at(id)});
    if (get_scope(id) == kTailScope) tail_registers_.insert(target);
    return target;
  }

  void add_operation(Scope scope, NodeId position, RowOperation operation) {
    const LoopId loop = get_record_loop(scope);
    draft_.costs.lane +=
        kRowOperationCost * graph_.get_predicate(graph_.get_loops()[loop].body).frequency;
    if (scope != kTailScope) {
      ensure_block(Graph::kEachIteration);
      ensure_block(loop).operations.emplace_back(position, operation);
      return;
    }
    if (operation.kind == Kind::kLoad || operation.kind == Kind::kStore)
      throw Unsupported{"has a new vector that depends on the previous iteration"};
    operation.clears_target = false;
    const bool is_sequential =
        operation.kind == Kind::kAddRegister && tail_registers_.contains(operation.source);
    (is_sequential ? plan_.sequential_tail : plan_.parallel_tail).push_back(operation);
  }

  bool is_leaf(const Statement& statement, NodeId id) const {
    return (registers_.contains(id) || owners_[id] == kSharedOwner) &&
           !(statement.defines_root && id == statement.root);
  }

  std::vector<ChainRule::Term> list_terms(const Statement& statement) {
    loop_ = get_record_loop(statement.scope);
    return chain_rule_.differentiate_expression(statement.root,
                                                [&](NodeId id) { return is_leaf(statement, id); });
  }

  void add_invariant(const Statement& statement) {
    DerivativePlan::Invariant invariant;
    for (const auto [leaf, partial] : list_terms(statement)) {
      const RowOperand node = is_leaf(statement, leaf)
                                  ? invariant_nodes_.at(leaf)
                                  : make_operand(kSetupScope, activity_.find_tape_node(leaf));
      if (leaf == statement.root) return void(invariant_nodes_[leaf] = node);
      if (node.kind == RowOperand::Kind::kWord)
        invariant.terms.push_back({node.content, make_operand(kSetupScope, partial)});
    }
    std::vector<NodeId>& words = ensure_block(Graph::kEachIteration).words;
    invariant.word_index = words.size();
    words.push_back(kNoNode);
    invariant_nodes_[statement.root] = {RowOperand::Kind::kWord, invariant.word_index};
    plan_.invariants.push_back(std::move(invariant));
  }

  void add_statement(const Statement& statement) {
    if (statement.scope == kSetupScope) return add_invariant(statement);
    const Scope scope = statement.scope;
    bool is_first = true;
    const auto add_term = [&](Kind kind, uint32_t source, RowOperand partial, RowOperand address) {
      add_operation(
          scope, statement.position,
          {kind, std::exchange(is_first, false), statement.target, source, partial, address});
    };
    if (activity_.is_active(statement.root)) {
      for (const auto [leaf, partial] : list_terms(statement)) {
        const RowOperand factor = make_operand(scope, partial);
        if (is_leaf(statement, leaf)) {
          add_term(Kind::kAddRegister, ensure_register(leaf), factor, {});
        } else {
          add_term(Kind::kAddNode, 0, factor, make_operand(scope, activity_.find_tape_node(leaf)));
        }
      }
    }
    if (statement.access == kNoNode) {
      if (is_first) add_term(Kind::kClear, 0, {}, {});
      return;
    }
    const Node access = graph_[statement.access];
    const RowOperand address = make_operand(scope, access.operands[0]);
    if (access.opcode == kLoadPrivate) return add_term(Kind::kLoad, 0, kUnitPartial, address);
    is_first = false;
    add_term(Kind::kStore, 0, make_operand(scope, graph_.get_predicate(access.predicate).mask),
             address);
  }

  void add_recurrence(NodeId phi) {
    const NodeId initial = graph_.resolve_copies(graph_[phi].operands[0]);
    const NodeId next = graph_.resolve_copies(graph_[phi].operands[1]);
    plan_.recurrences.push_back(
        {registers_.at(phi),
         activity_.is_active(next) ? ensure_register(next) : DerivativePlan::kZeroRegister,
         activity_.is_active(initial) ? invariant_nodes_.at(initial) : RowOperand{}});
  }

  /// Adds the nodes that append a record to the PassLog, at the end of each pass of `loop`.
  void add_logging(LoopId loop, Block& block) {
    // A loop whose pass ends with no store may leave that pass early; see form_while_loops.
    if (block.rows.empty()) block.rows.push_back(Graph::kFalseNode);
    draft_.logged_row_count += static_cast<double>(block.rows.size()) *
                               graph_.get_predicate(graph_.get_loops()[loop].body).frequency;
    const auto get_word = [&](size_t index) {
      return index < block.words.size() ? block.words[index] : Graph::kFalseNode;
    };
    const auto add_call = [&](simd::Callback callback, NodeId a, NodeId b, NodeId c) {
      return add_pinned_node(loop,
                             {kCall, {a, b, c}, kNoNode, reinterpret_cast<int64_t>(callback)});
    };
    const NodeId header =
        graph_.add_constant(PassLog::encode_header(block.index, block.rows.size()));
    NodeId first_row = add_call(PassLog::add_record, header, get_word(0), get_word(1));
    for (size_t index = 2; index < block.words.size(); index += 2)
      first_row = add_call(PassLog::add_words, first_row, get_word(index), get_word(index + 1));
    for (size_t row = 0; row < block.rows.size(); ++row) {
      const NodeId offset = graph_.add_constant(static_cast<int64_t>(row));
      const NodeId index = add_pinned_node(loop, {kAdd, {first_row, offset, kNoNode}});
      add_pinned_node(loop, {kStorePrivate, {index, block.rows[row], kNoNode}, Graph::kTrueNode});
    }
  }

  void finish_blocks() {
    for (const auto& [loop, index] : inner_loops_) {
      blocks_.at(get_parent_loop(loop))
          .operations.emplace_back(graph_.get_loops()[loop].end,
                                   RowOperation{.kind = Kind::kLoop, .source = index});
      add_logging(loop, blocks_.at(loop));
    }
    plan_.blocks.resize(blocks_.size());
    for (auto& [loop, block] : blocks_) {
      std::ranges::stable_sort(block.operations, {}, &std::pair<NodeId, RowOperation>::first);
      for (const auto& [position, operation] : block.operations)
        plan_.blocks[block.index].push_back(operation);
    }
    draft_.word_nodes = blocks_.at(Graph::kEachIteration).words;
    draft_.row_nodes = blocks_.at(Graph::kEachIteration).rows;
  }

  void finish_tail() {
    std::set<uint32_t> results(plan_.output_registers.begin(), plan_.output_registers.end());
    for (const RowOperation& operation : plan_.parallel_tail) results.insert(operation.source);
    std::set<uint32_t> next_registers;
    for (const auto& recurrence : plan_.recurrences) next_registers.insert(recurrence.next);
    results.insert(next_registers.begin(), next_registers.end());
    std::ranges::copy_if(results, std::back_inserter(plan_.body_results), [&](uint32_t result) {
      return result != DerivativePlan::kZeroRegister && !tail_registers_.contains(result);
    });
    const auto is_linear = [&](const DerivativePlan::Recurrence& recurrence) {
      return std::ranges::any_of(plan_.sequential_tail, [&](const RowOperation& operation) {
        return operation.target == recurrence.next && operation.source == recurrence.current;
      });
    };
    plan_.are_recurrences_linear = plan_.sequential_tail.size() == plan_.recurrences.size() &&
                                   next_registers.size() == plan_.recurrences.size() &&
                                   std::ranges::all_of(plan_.recurrences, is_linear);
    if (!plan_.are_recurrences_linear)
      draft_.costs.lane +=
          kSequentialOperationCost * static_cast<double>(plan_.sequential_tail.size());
  }

  Translation& translation_;
  Graph& graph_;
  Schedule& schedule_;
  const Activity activity_;
  ChainRule chain_rule_;
  DerivativeDraft draft_;
  DerivativePlan& plan_ = draft_.plan;

  std::vector<NodeId> outputs_;
  std::vector<bool> is_needed_;  ///< The active nodes on which an output depends.
  std::vector<int> owners_;      ///< The only statement that uses each, before they are sorted.
  std::vector<Statement> statements_;
  std::vector<NodeId> carried_phis_;
  std::map<NodeId, uint32_t> registers_;
  std::set<uint32_t> tail_registers_;
  std::map<NodeId, RowOperand> invariant_nodes_;
  std::map<LoopId, Block> blocks_;
  std::vector<std::pair<LoopId, uint32_t>> inner_loops_;  ///< With their blocks.
  LoopId loop_ = Graph::kEachIteration;                   ///< Of new nodes.
  std::map<std::pair<LoopId, simd::Instruction>, NodeId> built_nodes_;
};

}  // namespace

void constrain_active_floats(Translation& translation, Schedule& schedule) {
  const Graph& graph = translation.graph;
  const Activity activity(graph);
  for (Access& access : translation.model.accesses) {
    const bool is_active =
        access.content.is_untagged_number() && activity.is_active(access.content.get_node());
    if (access.is_store() &&
        (is_active || access.address.type == ObjectType::kDifferentiatedVector))
      access.content.types |= kDifferentiatedType;
  }
  for (NodeId id = 0; id < graph.get_node_count(); ++id) {
    if (is_carried_phi(graph[id]) && activity.is_active(id))
      schedule.sequential_nodes.push_back(id);
  }
}

LoweredLoop emit_differentiated_loop(Translation& translation, Schedule& schedule,
                                     size_t register_count, int vector_width) {
  std::optional<DerivativeDraft> draft =
      BatchPlanner(translation, schedule).make_draft(register_count);
  Exports exports(translation.graph, schedule, register_count);
  if (!draft) return emit_loop(translation, schedule, exports, vector_width);
  auto& [plan, word_nodes, row_nodes, costs, logged_row_count] = *draft;
  for (const NodeId id : word_nodes) plan.word_locations.push_back(exports.locate_node(id));
  for (const NodeId id : row_nodes) plan.row_locations.push_back(exports.locate_node(id));
  LoweredLoop loop = emit_loop(translation, schedule, exports, vector_width);
  loop.costs.scalar_iteration += costs.scalar_iteration;
  loop.costs.lane += costs.lane;
  loop.costs.entry += kBatchCost;
  loop.has_only_body = false;
  loop.has_columns = true;  // The rows of the sweep.
  if (plan.blocks.size() > 1 || plan.has_private_derivatives) {
    // A batch is then one group of lanes. A wide one amortizes the dispatch of each RowOperation,
    // as long as the PassLog stays in the cache.
    constexpr double kMaxWideRowCount = 4096;
    loop.commit.reads_private_memory = true;
    loop.costs.lane_count =
        logged_row_count <= kMaxWideRowCount ? simd::kMaxLaneCount : kMinLaneCount;
  }
  loop.derivatives = std::make_shared<DerivativePlan>(std::move(plan));
  return loop;
}

}  // namespace alate::loops

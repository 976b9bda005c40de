#include "loops/nest/linear_code.h"

#include <fmt/format.h>

#include <algorithm>

#include "loops/lowering/recipes.h"

namespace alate::loops {
namespace {

using enum simd::Opcode;

class Linearizer {
 public:
  Linearizer(const Nest& nest, const Profile& profile)
      : nest_(nest),
        graph_(nest.graph),
        profile_(profile),
        is_reachable_(graph_.get_block_count()),
        is_live_(graph_.get_node_count()) {
    code_.blocks.resize(graph_.get_block_count());
  }

  LinearCode build_code() && {
    order_blocks();
    for (const NodeId root : graph_.roots) {
      if (graph_[root].opcode != kCheck) continue;
      const Node& condition = graph_[graph_[root].operands[0]];
      if (condition.opcode == kLessUnsigned) bounds_checks_.emplace(condition.operands[0], root);
    }
    for (const NodeId root : graph_.roots) {
      if (is_reachable_[graph_[root].predicate] && !is_redundant_overflow_check(root))
        pending_.push_back(root);
    }
    std::vector<Statement> terminators(graph_.get_block_count());
    for (const PredicateId block : code_.order) terminators[block] = make_terminator(block);
    for (auto& [id, statement] : find_live_statements()) {
      LinearCode::Block& block = code_.blocks[graph_[id].predicate];
      statement.opcode == kPhi ? block.phis.push_back(id)
                               : block.statements.push_back(std::move(statement));
    }
    for (const PredicateId block : code_.order)
      code_.blocks[block].statements.push_back(std::move(terminators[block]));
    return std::move(code_);
  }

 private:
  /// Each block falls through to its most frequent successor that has no position yet.
  void order_blocks() {
    for (std::vector<PredicateId> stack = {Graph::kInvariant}; !stack.empty();) {
      const PredicateId block = stack.back();
      stack.pop_back();
      if (is_reachable_[block]) continue;
      is_reachable_[block] = true;
      code_.order.push_back(block);
      std::vector<PredicateId> successors = graph_.get_block(block).successors;
      std::ranges::sort(successors, {},
                        [&](PredicateId id) { return graph_.get_predicate(id).frequency; });
      stack.insert(stack.end(), successors.begin(), successors.end());
    }
  }

  /// Whether a bounds check covers a kFitsFixnum check: that of the same integer before the next
  /// effect, or an earlier one of an integer that differs by a small constant.
  bool is_redundant_overflow_check(NodeId check) const {
    if (graph_[check].opcode != kCheck) return false;
    const Node& condition = graph_[graph_[check].operands[0]];
    if (condition.opcode != kFitsFixnum) return false;
    const PredicateId block = graph_[check].predicate;
    const auto is_bounded = [&](NodeId integer) {
      const auto [begin, end] = bounds_checks_.equal_range(integer);
      return std::any_of(begin, end, [&](const auto& entry) {
        const PredicateId owner = graph_[entry.second].predicate;
        if (owner != block) return graph_.implies(block, owner);
        return entry.second < check || graph_.get_exit(entry.second).snapshot_index ==
                                           graph_.get_exit(check).snapshot_index;
      });
    };
    const Node& sum = graph_[condition.operands[0]];
    const bool has_small_term =
        (sum.opcode == kAdd || sum.opcode == kSubtract) &&
        std::abs(graph_.get_constant(sum.operands[1]).value_or(INT64_MAX)) < INT32_MAX;
    return is_bounded(condition.operands[0]) || (has_small_term && is_bounded(sum.operands[0]));
  }

  bool is_tag_test(NodeId mask, NodeId tag) const {
    const uint64_t bits = graph_.get_constant(mask).value_or(-1);
    return bits <= UINT16_MAX && std::has_single_bit(bits + 1) &&
           static_cast<uint64_t>(graph_.get_constant(tag).value_or(-1)) <= bits;
  }

  /// Appends the tests for `condition`, at a use in `block`. A comparison is repeated at each use,
  /// unless it has been hoisted. Only `allows_conjunction` permits several tests.
  void append_tests(NodeId condition, bool is_negated, PredicateId block, bool allows_conjunction,
                    std::vector<Test>& tests) {
    const Node& node = graph_[condition];
    const auto [a, b, c] = node.operands;
    Test test{{kCopy, {condition, kNoNode, kNoNode}}, is_negated};
    if (graph_.get_loop(condition) == graph_.get_predicate(block).loop) {
      if (graph_.get_negated_operand(condition) != kNoNode)
        return append_tests(a, !is_negated, block, allows_conjunction, tests);
      if (allows_conjunction && node.opcode == (is_negated ? kOr : kAnd)) {
        for (const NodeId term : {a, b}) append_tests(term, is_negated, block, true, tests);
        return;
      }
      if (simd::is_comparison(node.opcode)) test = {node, is_negated};
      if (node.opcode == kEqual && graph_[a].opcode == kAnd &&
          is_tag_test(graph_[a].operands[1], b)) {
        test = {{kAnd, {graph_[a].operands[0], graph_[a].operands[1], b}}, is_negated};
      }
    }
    pending_.insert(pending_.end(), test.operands.begin(), test.operands.end());
    tests.push_back(test);
  }

  ExitState make_exit_state(const Snapshot& snapshot) {
    const State& state = snapshot.state;
    ExitState result{snapshot.positions,
                     {Graph::kFalseNode,
                      nest_.model.get_iteration_field(state, ObjectModel::kPassCount).get_node()}};
    const auto locate_node = [&](NodeId id) {
      if (id == kNoNode) return Location{};
      const auto offset =
          static_cast<uint32_t>(std::ranges::find(result.nodes, id) - result.nodes.begin());
      if (offset == result.nodes.size()) result.nodes.push_back(id);
      return Location{offset};
    };
    RecipeBuilder recipes(nest_.model, state, locate_node, result.plan);
    int base = 0;
    for (size_t depth = 0; depth < snapshot.positions.size(); ++depth) {
      const auto [scope_index, instruction_index] = snapshot.positions[depth];
      const Code& code = *profile_.scopes[scope_index].code;
      const std::vector<Term>& registers = depth < snapshot.caller_objects.size()
                                               ? state.get_fields(snapshot.caller_objects[depth])
                                               : state.registers;
      for (int index = 0; index < std::ssize(registers); ++index) {
        if (code.is_register_live(instruction_index, index))
          result.plan.variables.push_back(
              {.register_index = base + index, .next = recipes.make_recipe(registers[index])});
      }
      base += code.instructions[instruction_index].get_b();
    }
    pending_.insert(pending_.end(), result.nodes.begin(), result.nodes.end());
    return result;
  }

  int add_exit(Exit exit) {
    if (exit.snapshot_index == kNoSnapshot) throw Unsupported{"checks the result of an effect"};
    const auto [entry, is_new] =
        state_indexes_.try_emplace(exit.snapshot_index, code_.exit_states.size());
    if (is_new) code_.exit_states.push_back(make_exit_state(graph_.snapshots[exit.snapshot_index]));
    exit.snapshot_index = entry->second;
    code_.exits.push_back(exit);
    return static_cast<int>(code_.exits.size() - 1);
  }

  Statement make_terminator(PredicateId id) {
    const FlowGraph::Block& block = graph_.get_block(id);
    if (block.successors.empty()) return {{kCheck}, kNoNode, {}, add_exit(block.exit)};
    if (block.successors.size() == 1) return {{kEndIf}};
    Statement branch{{kIf}};
    const NodeId condition = graph_.get_predicate(block.successors[0]).condition;
    branch.is_inverted = graph_[condition].opcode == kOr;
    append_tests(condition, branch.is_inverted, id, true, branch.tests);
    return branch;
  }

  Statement make_statement(NodeId id) {
    const Node& node = graph_[id];
    Statement statement{node, simd::has_result(node.opcode) ? id : kNoNode};
    if (node.opcode == kCheck) statement.exit_index = add_exit(graph_.get_exit(id));
    if (node.opcode == kCheck || node.opcode == kSelect) {
      append_tests(std::exchange(statement.operands[0], kNoNode), false, node.predicate,
                   node.opcode == kCheck, statement.tests);
    } else if (node.opcode == kLoad) {
      statement.operands[2] = statement.mask = kNoNode;
      if (node.mask != kNoNode && !graph_.is_proven(node.mask, node.predicate, id))
        append_tests(node.mask, false, node.predicate, true, statement.tests);
    }
    pending_.insert(pending_.end(), statement.operands.begin(), statement.operands.end());
    return statement;
  }

  std::map<NodeId, Statement> find_live_statements() {
    std::map<NodeId, Statement> statements;
    while (!pending_.empty()) {
      const NodeId id = pending_.back();
      pending_.pop_back();
      if (id == kNoNode || is_live_[id] || graph_[id].opcode == kConstant) continue;
      is_live_[id] = true;
      statements.emplace(id, make_statement(id));
    }
    return statements;
  }

  const Nest& nest_;
  const FlowGraph& graph_;
  const Profile& profile_;
  std::vector<bool> is_reachable_;
  std::vector<bool> is_live_;
  std::vector<NodeId> pending_;
  std::multimap<NodeId, NodeId> bounds_checks_;  ///< By index.
  std::map<int, int> state_indexes_;             ///< By snapshot.
  LinearCode code_;
};

std::string print_instruction(const Graph& graph, const simd::Instruction& instruction) {
  std::string text(instruction.opcode == kEndIf ? "jump"
                                                : simd::get_opcode_name(instruction.opcode));
  for (const NodeId id : instruction.operands) {
    const std::optional<int64_t> constant = graph.get_constant(id);
    if (id != kNoNode)
      text += constant ? fmt::format(" {:#x}", *constant) : fmt::format(" u{}", id);
  }
  return instruction.immediate == 0 ? text : fmt::format("{} {}", text, instruction.immediate);
}

}  // namespace

LinearCode linearize_nest(const Nest& nest, const Profile& profile) {
  return Linearizer(nest, profile).build_code();
}

std::string print_nest(const FlowGraph& graph, const LinearCode& code) {
  std::string text;
  for (const PredicateId id : code.order) {
    text += fmt::format("\nb{}: loop {}, frequency {:.3g}", id, graph.get_predicate(id).loop,
                        graph.get_predicate(id).frequency);
    for (const NodeId phi : code.blocks[id].phis)
      text += fmt::format("\n  u{} = {}", phi, print_instruction(graph, graph[phi]));
    for (const Statement& statement : code.blocks[id].statements) {
      text += statement.result == kNoNode ? "\n  " : fmt::format("\n  u{} = ", statement.result);
      text += print_instruction(graph, statement) + (statement.is_inverted ? " not" : "");
      for (const Test& test : statement.tests)
        text +=
            fmt::format(" ({}{})", test.is_negated ? "not " : "", print_instruction(graph, test));
    }
    for (const PredicateId successor : graph.get_block(id).successors)
      text += fmt::format(" b{}", successor);
  }
  return text;
}

}  // namespace alate::loops

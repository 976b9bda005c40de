#include "loops/nest/register_assignment.h"

#include <algorithm>
#include <boost/dynamic_bitset.hpp>

#include "loops/nest/workspace.h"

namespace alate::loops {
namespace {

using enum simd::Opcode;

constexpr uint32_t kGprs = kAssignableRegisters & 0xFFFF;
constexpr uint32_t kCalleeSavedGprs = 0xF008;

/// One bit for the start of each block, and two for each statement: its reads and its write.
using Positions = boost::dynamic_bitset<>;

struct Lifetime {
  Positions positions;  ///< Empty for a node that is no live value.
  size_t definition = 0;
  double weight = 0;
  double float_preference = 0;   ///< The weight of its uses as a double, less that as an integer.
  std::vector<NodeId> partners;  ///< Sharing a register with one of these saves a move.
};

class RegisterAssigner {
 public:
  RegisterAssigner(const FlowGraph& graph, const LinearCode& code)
      : graph_(graph),
        code_(code),
        lifetimes_(graph.get_node_count()),
        starts_(code.blocks.size()) {
    result_.homes.resize(graph.get_node_count());
    result_.lowest_word_index = workspace::kFirstSpillSlot;
  }

  RegisterAssignment assign_registers() && {
    size_t position_count = 0;
    for (const PredicateId block : code_.order) {
      starts_[block] = position_count;
      position_count = get_end(block) + 1;
    }
    occupied_.fill(Positions(position_count));
    for (const PredicateId block : code_.order) record_definitions(block);
    for (const PredicateId block : code_.order) record_uses(block);
    spread_float_preferences();
    std::ranges::stable_sort(values_, std::greater(),
                             [&](NodeId id) { return lifetimes_[id].weight; });
    for (const NodeId id : values_) assign_home(id);
    return std::move(result_);
  }

 private:
  struct Call {
    NodeId id;
    size_t position;
    double frequency;
  };

  size_t get_end(PredicateId block) const {
    return starts_[block] + 2 * code_.blocks[block].statements.size();
  }
  double get_frequency(PredicateId block) const {
    return graph_.get_predicate(block).frequency + 1e-3;
  }
  bool is_value(NodeId id) const { return id != kNoNode && !lifetimes_[id].positions.empty(); }

  void record_definitions(PredicateId block) {
    size_t position = starts_[block];
    const auto define_value = [&](NodeId id) {
      lifetimes_[id] = {Positions(occupied_[0].size()).set(position), position,
                        get_frequency(block)};
      values_.push_back(id);
    };
    std::ranges::for_each(code_.blocks[block].phis, define_value);
    for (const Statement& statement : code_.blocks[block].statements) {
      position += 2;
      if (statement.result != kNoNode) define_value(statement.result);
      if (statement.is_call()) calls_.push_back({statement.result, position, get_frequency(block)});
    }
  }

  /// Makes `id` live on all paths from its definition to `position` in `block`.
  void extend_lifetime(NodeId id, PredicateId block, size_t position) {
    Lifetime& lifetime = lifetimes_[id];
    if (lifetime.positions.empty() || lifetime.positions[position]) return;
    const bool is_local = graph_[id].predicate == block;
    const size_t first = is_local ? lifetime.definition : starts_[block];
    lifetime.positions.set(first, position + 1 - first, true);
    if (is_local) return;
    for (const PredicateId predecessor : graph_.get_block(block).predecessors)
      extend_lifetime(id, predecessor, get_end(predecessor));
  }

  /// `float_sign` is 1 for a use as a double, -1 for one as an integer, and 0 for either.
  void record_use(NodeId id, PredicateId block, size_t position, int float_sign) {
    if (!is_value(id)) return;
    extend_lifetime(id, block, position);
    lifetimes_[id].weight += get_frequency(block);
    lifetimes_[id].float_preference += float_sign * get_frequency(block);
  }

  void record_partners(NodeId first, NodeId second) {
    if (!is_value(first) || !is_value(second)) return;
    lifetimes_[first].partners.push_back(second);
    lifetimes_[second].partners.push_back(first);
  }

  /// Whether it runs equally well in either kind of register.
  bool is_untyped(const simd::Instruction& instruction) const {
    const std::optional<int64_t> constant = graph_.get_constant(instruction.operands[1]);
    return instruction.opcode == kSelect || instruction.opcode == kPhi ||
           (instruction.opcode == kAnd && constant == INT64_MAX) ||
           (instruction.opcode == kXor && constant == INT64_MIN);
  }

  void record_statement(const Statement& statement, PredicateId block, size_t position) {
    const bool forwards_float =
        statement.opcode == kSelect && statement.immediate == kPredictedSelect;
    for (const Test& test : statement.tests) {
      for (const NodeId id : test.operands) {
        const bool is_float = simd::has_float_operands(test.opcode) ||
                              (forwards_float && id == statement.operands[1]);
        record_use(id, block, position, is_float ? 1 : -1);
      }
    }
    const Operation opcode = statement.opcode;
    const bool is_math_call = statement.is_call() && opcode != kCall;
    const bool is_inline = simd::is_arithmetic(opcode) && !is_math_call;
    for (size_t index = 0; index < statement.operands.size(); ++index) {
      const bool is_read_late = is_inline && (index > 0 || opcode == kIntegerToFloat) &&
                                !(opcode >= kFloatAdd && opcode <= kFloatDivide);
      int float_sign = is_math_call || simd::has_float_operands(opcode) ? 1 : -1;
      if (is_untyped(statement) || opcode == kReduce || (opcode == kStore && index == 2))
        float_sign = 0;
      record_use(statement.operands[index], block, position + is_read_late, float_sign);
    }
    if (is_inline) record_partners(statement.result, statement.operands[0]);
    if (simd::is_arithmetic(opcode) && !is_untyped(statement)) {
      // An integer operation that decodes a float should move its result only once.
      lifetimes_[statement.result].float_preference +=
          (is_math_call || simd::has_float_result(opcode) ? 2 : -0.5) * get_frequency(block);
    }
    if (statement.exit_index < 0) return;
    for (const NodeId id :
         code_.exit_states[code_.exits[statement.exit_index].snapshot_index].nodes)
      extend_lifetime(id, block, position);
  }

  void record_uses(PredicateId block) {
    const std::vector<PredicateId>& predecessors = graph_.get_block(block).predecessors;
    for (const NodeId phi : code_.blocks[block].phis) {
      for (size_t index = 0; index < predecessors.size(); ++index) {
        record_use(graph_[phi].operands[index], predecessors[index], get_end(predecessors[index]),
                   0);
        record_partners(phi, graph_[phi].operands[index]);
      }
      lifetimes_[phi].weight +=
          get_frequency(block);  // Memory would lengthen its dependency chain.
    }
    size_t position = starts_[block] - 1;
    for (const Statement& statement : code_.blocks[block].statements)
      record_statement(statement, block, position += 2);
  }

  void spread_float_preferences() {
    for (bool has_changed = true; std::exchange(has_changed, false);) {
      for (const NodeId id : values_) {
        if (!is_untyped(graph_[id])) continue;
        for (const NodeId operand :
             std::span(graph_[id].operands).subspan(graph_[id].opcode == kSelect)) {
          if (!is_value(operand)) continue;
          double& first = lifetimes_[id].float_preference;
          double& second = lifetimes_[operand].float_preference;
          if (std::min(first, second) != 0 || first == second) continue;
          first = second = first + second;
          has_changed = true;
        }
      }
    }
  }

  /// Returns -1 if all of `candidates` are occupied.
  int find_register(const Lifetime& lifetime, uint32_t candidates) const {
    const auto is_free = [&](int number) {
      return number >= 0 && (candidates >> number & 1) != 0 &&
             !occupied_[number].intersects(lifetime.positions);
    };
    for (const NodeId partner : lifetime.partners) {
      if (is_free(result_.homes[partner].register_number))
        return result_.homes[partner].register_number;
    }
    for (uint32_t remaining : {candidates & ~kCalleeSavedGprs, candidates & kCalleeSavedGprs}) {
      for (; remaining != 0; remaining &= remaining - 1) {
        if (is_free(std::countr_zero(remaining))) return std::countr_zero(remaining);
      }
    }
    return -1;
  }

  void assign_home(NodeId id) {
    Lifetime& lifetime = lifetimes_[id];
    std::ranges::sort(lifetime.partners, std::greater(),
                      [&](NodeId partner) { return lifetimes_[partner].weight; });
    const auto is_crossed = [&](const Call& call) {
      return call.id != id && lifetime.positions[call.position];
    };
    double saving_cost = 0;
    for (const Call& call : calls_) saving_cost += is_crossed(call) ? 2 * call.frequency : 0;
    const uint32_t candidates =
        lifetime.float_preference > 0 ? kAssignableRegisters & ~kGprs : kGprs;
    int number = 8 * saving_cost > lifetime.weight
                     ? find_register(lifetime, candidates & kCalleeSavedGprs)
                     : -1;
    if (number < 0 && saving_cost < lifetime.weight) number = find_register(lifetime, candidates);
    result_.homes[id].register_number = number;
    if (number < 0 || saving_cost > 0) result_.homes[id].word_index = result_.lowest_word_index--;
    if (number < 0) return;
    occupied_[number] |= lifetime.positions;
    for (const Call& call : calls_) {
      if ((kCalleeSavedGprs >> number & 1) == 0 && is_crossed(call))
        result_.saved_values[call.id].push_back(id);
    }
  }

  const FlowGraph& graph_;
  const LinearCode& code_;
  std::vector<Lifetime> lifetimes_;  ///< By NodeId.
  std::vector<size_t> starts_;       ///< By block.
  std::vector<NodeId> values_;
  std::vector<Call> calls_;
  std::array<Positions, 32> occupied_;  ///< By register.
  RegisterAssignment result_;
};

}  // namespace

RegisterAssignment assign_registers(const FlowGraph& graph, const LinearCode& code) {
  return RegisterAssigner(graph, code).assign_registers();
}

}  // namespace alate::loops

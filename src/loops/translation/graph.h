#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "simd/ir.h"

namespace alate::loops {

using NodeId = simd::ValueId;
using Operation = simd::Opcode;
using PredicateId = int32_t;
using LoopId = int32_t;
inline constexpr NodeId kNoNode = simd::kNoValue;

/// Thrown for a path, or a whole loop, that only the scalar tier can run.
struct Unsupported {
  std::string reason;  ///< Completes "the loop stayed scalar because it ...".
  // What FallbackSites blames.
  std::vector<int> objects = {};  ///< The virtual objects that would have to be real.
  int call_index = -1;            ///< Of the innermost call in progress, in ObjectModel::calls.
  bool is_error = false;          ///< The operands have types for which the program raises.
};

struct Node : simd::Instruction {
  PredicateId predicate = 0;
  NodeId previous_equal = kNoNode;  ///< The same instruction under another predicate.
};

/// Whether the node runs only in the lanes of its predicate.
inline bool needs_predicate(const Node& node) {
  using enum simd::Opcode;
  return node.opcode == kCheck || node.opcode == kLoadPrivate || node.opcode == kStorePrivate ||
         node.opcode == kStoreOwned || node.opcode == kCall;
}

/// The condition under which a path runs. It implies its `parent`.
struct Predicate {
  PredicateId parent = 0;
  LoopId loop = 0;
  NodeId condition = kNoNode;  ///< Meaningful in the lanes of `parent`.
  NodeId mask = kNoNode;       ///< The conjunction of the conditions up to the root.
  double frequency = 1;        ///< Executions per iteration in the profile.
  /// The consecutive predicates, including this one, that partition `parent`.
  PredicateId first_sibling = 0;
  int sibling_count = 0;
  std::vector<PredicateId> parts;  ///< For a union: its disjoint terms.
  bool has_failed = false;         ///< A check fails in any lane that reaches it.
};

struct Loop {
  PredicateId entry = 0;
  PredicateId body = 0;
  NodeId active = kNoNode;  ///< The phi of the lanes that have not left the loop.
  NodeId end = kNoNode;     ///< Its kEndLoop.
  bool is_builtin = false;  ///< The scalar tier runs it inside a built-in procedure.
};

/// One iteration of a loop as predicated SSA. Adding a node folds constants, reuses an equal node,
/// and hoists it out of each loop that defines none of its operands.
///
/// Invariants:
/// 1. Arithmetic and kLoad are total: a load's mask is the condition that makes its address valid.
///    They may therefore run under any predicate, and in iterations that never happen.
/// 2. In every lane, a node that stands for a Value holds a valid Value.
/// 3. Loads see memory as it was before the batch. alias_analysis.cpp makes that correct.
class Graph {
 public:
  /// The predicates of loop-invariant nodes, and of the whole iteration. The loops of the same
  /// numbers contain them.
  static constexpr PredicateId kInvariant = 0;
  static constexpr PredicateId kEachIteration = 1;
  static constexpr NodeId kFalseNode = 0;  ///< Also the integer 0 and the double 0.0.
  static constexpr NodeId kTrueNode = 1;

  Graph();
  virtual ~Graph() = default;

  Node& operator[](NodeId id) { return nodes_[id]; }
  const Node& operator[](NodeId id) const { return nodes_[id]; }
  NodeId get_node_count() const { return static_cast<NodeId>(nodes_.size()); }
  const Predicate& get_predicate(PredicateId id) const { return predicates_[id]; }
  std::span<const Loop> get_loops() const { return loops_; }
  LoopId get_loop(NodeId id) const { return predicates_[nodes_[id].predicate].loop; }
  bool is_in_inner_loop() const { return predicates_[current].loop > kEachIteration; }
  bool is_in_loop(NodeId id, LoopId loop) const;
  bool is_invariant(NodeId id) const { return nodes_[resolve_copies(id)].predicate == kInvariant; }
  std::optional<int64_t> get_constant(NodeId id) const {
    id = resolve_copies(id);
    if (id == kNoNode || nodes_[id].opcode != Operation::kConstant) return std::nullopt;
    return nodes_[id].immediate;
  }
  NodeId resolve_copies(NodeId id) const {
    while (id != kNoNode && nodes_[id].opcode == Operation::kCopy) id = nodes_[id].operands[0];
    return id;
  }
  /// The operand of a negation, or kNoNode for another node.
  NodeId get_negated_operand(NodeId id) const;
  bool implies(PredicateId predicate, PredicateId ancestor) const;

  // Nodes, under the predicate `current`.

  NodeId add_node(simd::Instruction instruction);
  NodeId add_node(Operation operation, NodeId a, NodeId b = kNoNode, NodeId c = kNoNode) {
    return add_node({.opcode = operation, .operands = {a, b, c}});
  }
  /// Adds a node that is never folded, reused or hoisted.
  NodeId add_pinned_node(const simd::Instruction& instruction);
  NodeId add_constant(int64_t bits) {
    return intern_node({.opcode = Operation::kConstant, .immediate = bits}, kInvariant);
  }
  NodeId add_float(double number);
  NodeId add_argument(size_t index) {
    return add_node({.opcode = Operation::kArgument, .immediate = static_cast<int64_t>(index)});
  }
  /// `constant` is the second operand, or the count of a shift.
  NodeId add_with_constant(Operation operation, NodeId a, int64_t constant);
  NodeId add_not(NodeId a) { return add_node(Operation::kXor, a, kTrueNode); }
  NodeId add_and(NodeId a, NodeId b) { return add_node(Operation::kAnd, a, b); }
  NodeId add_or(NodeId a, NodeId b) { return add_node(Operation::kOr, a, b); }
  NodeId add_select(NodeId condition, NodeId a, NodeId b) {
    return add_node(Operation::kSelect, condition, a, b);
  }
  /// Fails the lanes in which `condition` is false. Throws Unsupported if that is all of them.
  virtual void add_check(NodeId condition);
  /// Whether a check or a branch has shown `condition` to be true. That check may have been
  /// discarded since, so the result can only select what to check.
  virtual bool is_known(NodeId condition) const;
  /// Whether the path on which `condition` selects it, `frequency` times per iteration, is left to
  /// the scalar code of a nest. That holds for a rare test of the index, as at the ends of a grid.
  bool is_excluded_boundary(NodeId condition, double frequency) const;

  /// Makes `id` a copy of `replacement`.
  void replace_node(NodeId id, NodeId replacement);
  /// Folds each node again, after replace_node.
  void simplify_nodes();

  // Predicates.

  struct Branch {
    NodeId condition;
    double frequency;
  };
  /// Partitions `current`, and returns the first of the consecutive new predicates.
  virtual PredicateId split_predicate(std::span<const Branch> branches);
  PredicateId find_common_ancestor(std::span<const PredicateId> predicates) const;
  /// The condition for `predicate` in the lanes of `ancestor`.
  virtual NodeId add_relative_condition(PredicateId predicate, PredicateId ancestor);
  virtual PredicateId unite_predicates(std::vector<PredicateId> predicates);
  /// After unite_predicates: `a` on the path of `condition`, and `b` on the other.
  virtual NodeId add_merge(NodeId condition, NodeId a, NodeId b) {
    return add_select(condition, a, b);
  }
  /// Fails each lane that reaches `predicate`.
  virtual void fail_predicate(PredicateId predicate);

  // Inner loops. Each function leaves `current` at the body, or after the loop.

  virtual LoopId begin_loop(double frequency);
  NodeId add_phi(NodeId initial) {
    return add_pinned_node({.opcode = Operation::kPhi, .operands = {initial, initial, kNoNode}});
  }
  /// What `id` was in the last pass of each lane.
  NodeId add_final_value(LoopId loop, NodeId id);
  void end_loop(LoopId loop, NodeId repeat_condition);
  void mark_builtin_loop(LoopId loop) { loops_[loop].is_builtin = true; }

  PredicateId current = kEachIteration;
  bool excludes_boundaries = false;  ///< See is_excluded_boundary.
  /// While a loop is unrolled, the lowest predicate that can belong to its passes.
  PredicateId first_unrolled_predicate = INT32_MAX;
  PredicateId get_predicate_count() const { return static_cast<PredicateId>(predicates_.size()); }
  /// The checks, private stores and loop ends, which run although no node uses them.
  std::vector<NodeId> roots;
  /// Only inside `gradient`: the node with the TapeNode of each float that the loop has loaded.
  std::optional<std::map<NodeId, NodeId>> tape_nodes;

 protected:
  /// The outermost predicate around `current` under which `inputs` are defined.
  PredicateId find_hoisted_predicate(const std::array<NodeId, 4>& inputs) const;
  NodeId append_node(const simd::Instruction& instruction, PredicateId predicate);

  std::vector<Node> nodes_;
  std::vector<Predicate> predicates_;
  std::vector<Loop> loops_;

 private:
  struct InstructionHash {
    size_t operator()(const simd::Instruction& instruction) const;
  };

  /// Returns an existing node or a constant that equals `instruction`, or kNoNode.
  NodeId fold_instruction(const simd::Instruction& instruction);
  NodeId intern_node(const simd::Instruction& instruction, PredicateId predicate);
  PredicateId add_predicate(Branch branch);
  /// Whether the profile took the path of `current`, so that its invariant conditions have held.
  bool is_profiled_path() const;

  boost::unordered_flat_map<simd::Instruction, NodeId, InstructionHash> latest_nodes_;
};

}  // namespace alate::loops

#pragma once

#include <map>

#include "loops/translation/private_lists.h"
#include "loops/translation/translator.h"

namespace alate::loops {

using Widening = Merger::Widening;

inline constexpr int kRegisterOwner = -1;
inline constexpr int kMaxAttemptCount = 16;

/// A field of a virtual object, or a register if `owner` is kRegisterOwner.
struct Variable {
  friend bool operator==(const Variable&, const Variable&) = default;
  bool operator<(const Variable& other) const {
    return owner != other.owner ? owner < other.owner : index < other.index;
  }

  const Term& read_term(const State& state) const {
    return owner == kRegisterOwner ? state.registers[index] : (*state.fields[owner])[index];
  }
  void write_term(State& state, const Term& term) const {
    if (owner != kRegisterOwner) return state.set_field(owner, index, term);
    state.registers[index] = term;
  }

  int owner;
  int index;
};

std::vector<Variable> find_changed_variables(const State& header, const State& last);

/// What the attempts at translating one loop have found out about its variables. In the parameters,
/// `entry` is the state before the loop, `header` that with the phis, and `last` that after a pass.
class LoopVariables {
 public:
  LoopVariables(Graph& graph, ObjectModel& model, const Profile::Site& head)
      : graph_(graph), model_(model), head_(head), merger_(graph, model), lists_(graph, model) {}

  void assume_variable(Variable variable, const State& entry);
  /// For a folded recursion, which is a loop however few passes it has.
  void forbid_unrolling() { may_unroll_ = false; }

  // The steps of an attempt, in order.

  void convert_initial_values(State& entry);
  std::vector<NodeId> flatten_variables(const State& state);
  State add_phis(State state, std::span<const NodeId> initial_nodes, std::vector<NodeId>& phis);
  /// Extends ObjectModel::carried_array_offsets.
  void record_carried_arrays(const State& header) {
    for (const auto& [variable, shape] : shapes_)
      record_carried_arrays(shape, header, variable.read_term(header));
  }
  /// The attempt is valid only if this returns kUnchanged.
  Widening revise_inner_loop(const State& entry, const State& header, const State& last);
  void push_list_elements(const State& header, State& last);
  /// The virtual objects in the variables that no shape has covered, or that are private lists.
  const std::vector<int>& get_irregular_objects() const { return irregular_objects_; }
  /// Whether a variable starts as a virtual object and continues as an owned one.
  bool has_owned_successor() const { return has_owned_successor_; }
  void close_phis(const State& last, std::span<const NodeId> phis);

  // For the outer loop, where a variable that has no shape becomes opaque.

  /// Returns whether the attempt must be repeated.
  bool revise_outer_variable(Variable variable, const State& entry, const State& header,
                             const State& last);
  /// For when the virtual objects have been renumbered.
  void forget_objects();
  std::vector<CarriedVariable> list_variables(const State& entry, const State& last) const;

 private:
  /// A variable that becomes a new object or a private list starts as a copy in that form.
  struct Copy {
    ElementStructure structure;  ///< Of the object, or of the list's elements.
    int64_t list_capacity = 0;
  };

  bool try_add_copy(Variable variable, const State& entry, const State& last);
  Widening widen_variable(Variable variable, const State& entry, const State& last);
  void record_carried_arrays(const Shape& shape, const State& header, const Term& term);

  Graph& graph_;
  ObjectModel& model_;
  const Profile::Site& head_;
  Merger merger_;
  PrivateLists lists_;
  std::map<Variable, Shape> shapes_;
  std::map<Variable, Copy> copies_;
  /// The variables that start as a short list and grow. They become private lists.
  std::map<Variable, PrivateLists::Growth> growing_lists_;
  std::vector<Variable> opaque_variables_;
  /// The initial values of the phis that hold only the distance from them. That is uniform for an
  /// index that starts at a different element in each lane.
  std::map<NodeId, NodeId> origins_;
  std::vector<int> irregular_objects_;
  bool has_owned_successor_ = false;
  bool may_unroll_ = true;
  int attempt_count_ = 0;
};

}  // namespace alate::loops

#pragma once

#include "loops/nest/heap_model.h"
#include "loops/translation/loop_variables.h"

namespace alate::loops {

struct VariableHint {
  bool is_materialized = false;
  std::optional<Term> sample;  ///< It has the representation and the types of the phi, if any.
};

/// What earlier attempts have shown about the variables of one loop. Each key is a hash of the
/// fields that lead to a variable, because the numbers of virtual objects differ between attempts.
using VariableHints = boost::unordered_flat_map<size_t, VariableHint>;

/// Joins the states of a nest. A variable stays a virtual object only if all paths agree on it.
class NestVariables {
 public:
  /// `caller_objects` are as in Snapshot.
  NestVariables(FlowGraph& graph, HeapModel& model, std::vector<int> caller_objects)
      : graph_(graph),
        model_(model),
        merger_(graph, model),
        root_objects_(std::move(caller_objects)) {
    root_objects_.push_back(HeapModel::kIterationObject);
  }

  State merge_states(State first, State second);

  // The steps of one attempt at translating a loop, in order.

  /// Saves an attempt for a `variable` that the loop is known to change.
  void assume_variable(Variable variable, State& entry, VariableHints& hints);
  /// Returns the state at the head of a new loop.
  State begin_loop(State entry, double frequency, const VariableHints& hints);
  /// Materializes the objects that `last` passes to the next iteration. Returns false, after
  /// extending `hints`, if the phis do not cover `last`.
  bool cover_state(State& last, VariableHints& hints);
  void close_phis(const State& last);

 private:
  struct KeyedVariable : Variable {
    size_t key;
  };

  /// Also removes the unreachable objects from `state`.
  std::vector<KeyedVariable> list_variables(State& state) const;
  bool can_merge_terms(const State& first, const Term& a, const State& second, const Term& b) const;
  std::vector<NodeId> flatten_variables(const State& state);

  FlowGraph& graph_;
  HeapModel& model_;
  Merger merger_;
  std::vector<int> root_objects_;
  State header_;
  std::map<Variable, Shape> shapes_;
  std::vector<NodeId> phis_;
};

}  // namespace alate::loops

#pragma once

#include "loops/translation/object_model.h"

namespace alate::loops {

/// A common representation for the values that one variable has on several paths.
struct Shape {
  explicit Shape(const Term& term) : first(term) {}

  Term first;  ///< The value on the first path.
  bool is_variable = false;
  Representation representation = Representation::kTagged;
  TypeSet types = 0;
  std::vector<Shape> fields;  ///< Of a virtual object.
};

/// Joins the values of different paths.
class Merger {
 public:
  enum class Widening : uint8_t { kUnchanged, kChanged, kImpossible };

  Merger(Graph& graph, ObjectModel& model) : graph_(graph), model_(model) {}

  /// Makes `shape`, whose first value is in `first_state`, also cover `term`.
  Widening widen_shape(Shape& shape, const State& first_state, const State& state,
                       const Term& term);
  /// A shape in which each part of `term` varies.
  Shape make_variable_shape(const State& state, const Term& term) const;
  /// Converts `term` to `shape` on its own path, and appends the nodes that vary.
  void flatten_term(const Shape& shape, const State& state, const Term& term,
                    std::vector<NodeId>& nodes);
  /// The inverse of flatten_term. Advances `nodes`.
  Term build_term(const Shape& shape, State& state, const NodeId*& nodes);

  /// Returns the state where the paths of `states` meet.
  State merge_states(std::vector<State> states);

 private:
  Widening widen_part(Shape& shape, const State& first_state, const State& state, const Term& term);
  Term merge_terms(std::span<const State> states, std::span<const NodeId> conditions,
                   std::span<const Term> terms, State& result);

  Graph& graph_;
  ObjectModel& model_;
  int remaining_object_count_ = 0;  ///< Ends the traversal of a cyclic object.
};

}  // namespace alate::loops

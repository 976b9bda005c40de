#pragma once

#include "loops/translation/terms.h"

// A loop inside `gradient` is translated as if each differentiated float were its value. Only these
// functions see the difference: they add the float to Graph::tape_nodes. The other files of this
// directory then follow it through the finished graph. See docs/internals/gradients.md.
namespace alate::loops {

/// The part of untag_float for a `value` that may be a boxed or differentiated float.
PartialResult import_boxed_float(Graph& graph, NodeId value, PartialResult immediate);

/// Whether the words of an object of `type` stand for floats, and are no Values.
constexpr bool is_float_vector(ObjectType type) {
  return type == ObjectType::kF64Vector || type == ObjectType::kDifferentiatedVector;
}

/// The float for an element `word` of such an object.
Term import_element(Graph& graph, ObjectType type, NodeId word);

/// For the merge of `terms` from the paths of `predicates`. A tagged result would lose the
/// derivative of a float, so this fails the unprofiled paths that have no number, as that of a
/// `case` without a matching clause has.
void exclude_rare_non_numbers(Graph& graph, std::span<const PredicateId> predicates,
                              std::span<Term> terms);

}  // namespace alate::loops

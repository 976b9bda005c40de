#include "loops/derivatives/imports.h"

#include <algorithm>

#include "heap/differentiated.h"

namespace alate::loops {

using enum simd::Opcode;

PartialResult import_boxed_float(Graph& graph, NodeId value, PartialResult immediate) {
  const NodeId has_node = test_object_type(graph, value, ObjectType::kDifferentiatedFloat);
  const NodeId is_boxed =
      graph.add_or(test_object_type(graph, value, ObjectType::kFloat), has_node);
  const NodeId number =
      graph.add_select(immediate.is_valid, immediate.node,
                       load_word(graph, value, Value::kObjectTag, Graph::kFalseNode, is_boxed));
  if (!graph.get_constant(value)) {
    graph.tape_nodes->emplace(
        number, load_word(graph, value, Value::kObjectTag, graph.add_constant(1), has_node));
  }
  return {number, graph.add_or(immediate.is_valid, is_boxed)};
}

Term import_element(Graph& graph, ObjectType type, NodeId word) {
  if (type == ObjectType::kF64Vector || graph.get_constant(word)) return Term::make_float(word);
  if (!graph.tape_nodes) throw Unsupported{"reads a differentiated vector"};
  const NodeId has_node = graph.add_with_constant(
      kEqual, graph.add_with_constant(kShiftRight, word, kElementTagShift), kElementTag);
  const NodeId address = graph.add_with_constant(kXor, word, kElementTag << kElementTagShift);
  const auto load_field = [&](size_t offset) {
    return graph.add_node(
        {kLoad, {address, kNoNode, kNoNode}, has_node, static_cast<int64_t>(offset)});
  };
  const NodeId number = graph.add_select(has_node, load_field(offsetof(TapeNumber, value)), word);
  graph.tape_nodes->emplace(number, load_field(offsetof(TapeNumber, node)));
  return Term::make_float(number);
}

void exclude_rare_non_numbers(Graph& graph, std::span<const PredicateId> predicates,
                              std::span<Term> terms) {
  if (std::ranges::none_of(terms, &Term::is_float)) return;
  const PredicateId current = graph.current;
  for (size_t path = 0; path < terms.size(); ++path) {
    if (terms[path].types != kOtherType || graph.get_predicate(predicates[path]).frequency > 0)
      continue;
    graph.fail_predicate(predicates[path]);
    terms[path] = Term::make_float(Graph::kFalseNode);
  }
  graph.current = current;
}

}  // namespace alate::loops

#include "loops/translation/merging.h"

#include <algorithm>

#include "loops/derivatives/imports.h"

namespace alate::loops {
namespace {

Representation join_representations(TypeSet types, bool are_booleans) {
  if (types != 0 && (types & kOtherType) == 0) return select_representation(types);
  return are_booleans ? Representation::kBoolean : Representation::kTagged;
}

}  // namespace

Merger::Widening Merger::widen_shape(Shape& shape, const State& first_state, const State& state,
                                     const Term& term) {
  remaining_object_count_ = 2 * kMaxVirtualListLength;
  return widen_part(shape, first_state, state, term);
}

Merger::Widening Merger::widen_part(Shape& shape, const State& first_state, const State& state,
                                    const Term& term) {
  if (!shape.is_variable && term == shape.first) return Widening::kUnchanged;
  Widening result = shape.is_variable ? Widening::kUnchanged : Widening::kChanged;
  if (!std::exchange(shape.is_variable, true)) {
    shape.representation = shape.first.representation;
    shape.types = shape.first.types;
    if (shape.first.is_virtual()) {
      for (const Term& field : first_state.get_fields(shape.first))
        shape.fields.emplace_back(field);
    }
  }
  if (term.has_nodes() && shape.first.has_nodes()) {
    const TypeSet types = shape.types | term.types;
    const Representation representation =
        join_representations(types, shape.representation == Representation::kBoolean &&
                                        term.representation == Representation::kBoolean);
    if (types != shape.types || representation != shape.representation) result = Widening::kChanged;
    shape.types = types;
    shape.representation = representation;
    return result;
  }
  if (!term.is_virtual() || !shape.first.is_virtual() || --remaining_object_count_ < 0) {
    return Widening::kImpossible;
  }
  const VirtualObject& first = model_.objects[shape.first.index];
  const VirtualObject& object = model_.objects[term.index];
  const State::Fields& fields = state.get_fields(term);
  if (first.layout != object.layout || first.type != object.type ||
      first.structure != object.structure || object.layout == VirtualObject::Layout::kChoice ||
      fields.size() != shape.fields.size()) {
    return Widening::kImpossible;
  }
  for (size_t index = 0; index < fields.size(); ++index) {
    result = std::max(result, widen_part(shape.fields[index], first_state, state, fields[index]));
  }
  return result;
}

Shape Merger::make_variable_shape(const State& state, const Term& term) const {
  Shape shape(term);
  shape.is_variable = true;
  shape.representation = term.representation;
  shape.types = term.types;
  if (!term.is_virtual()) return shape;
  for (const Term& field : state.get_fields(term))
    shape.fields.push_back(make_variable_shape(state, field));
  return shape;
}

void Merger::flatten_term(const Shape& shape, const State& state, const Term& term,
                          std::vector<NodeId>& nodes) {
  if (!shape.is_variable) return;
  graph_.current = state.predicate;
  switch (shape.representation) {
    case Representation::kTagged:
      return nodes.push_back(convert_to_tagged_node(graph_, term));
    case Representation::kBoolean:
      return nodes.push_back(term.get_node());
    case Representation::kFixnum:
    case Representation::kFloat:
      return nodes.push_back(untag_number(graph_, term, shape.types).get_node());
    case Representation::kNumber: {
      const Term number = convert_to_number_term(graph_, term);
      nodes.insert(nodes.end(), {number.get_node(), number.get_exactness()});
      if ((shape.types & kRatioType) != 0) nodes.push_back(number.get_denominator());
      return;
    }
    default:
      model_.record_copy(shape.first.index, term.index);
      model_.objects[shape.first.index].is_heap_copy |= model_.objects[term.index].is_heap_copy;
      for (size_t index = 0; index < shape.fields.size(); ++index) {
        flatten_term(shape.fields[index], state, state.get_fields(term)[index], nodes);
      }
  }
}

Term Merger::build_term(const Shape& shape, State& state, const NodeId*& nodes) {
  if (!shape.is_variable) return shape.first;
  if (shape.representation == Representation::kVirtual) {
    State::Fields fields;
    for (const Shape& field : shape.fields) fields.push_back(build_term(field, state, nodes));
    return model_.make_object(state, model_.objects[shape.first.index], std::move(fields));
  }
  const NodeId node = *nodes++;
  if (shape.representation != Representation::kNumber) {
    return {shape.representation, shape.types, {node, kNoNode, kNoNode}};
  }
  const NodeId exactness = *nodes++;
  return make_number_term(graph_, node, exactness,
                          (shape.types & kRatioType) != 0 ? *nodes++ : graph_.add_float(1));
}

Term Merger::merge_terms(std::span<const State> states, std::span<const NodeId> conditions,
                         std::span<const Term> terms, State& result) {
  Shape shape(terms.back());
  Widening widening = Widening::kUnchanged;
  for (size_t index = 0; index + 1 < terms.size(); ++index) {
    widening = std::max(widening, widen_shape(shape, states.back(), states[index], terms[index]));
  }
  if (widening == Widening::kUnchanged) return terms.back();
  if (widening == Widening::kImpossible) {
    const Term rest =
        merge_terms(states.subspan(1), conditions.subspan(1), terms.subspan(1), result);
    return model_.make_object(result, {.layout = VirtualObject::Layout::kChoice},
                              {Term::make_boolean(conditions[0]), terms[0], rest});
  }
  std::vector<NodeId> merged;
  flatten_term(shape, states.back(), terms.back(), merged);
  for (size_t index = terms.size() - 1; index-- > 0;) {
    std::vector<NodeId> nodes;
    flatten_term(shape, states[index], terms[index], nodes);
    graph_.current = result.predicate;
    for (size_t part = 0; part < nodes.size(); ++part) {
      merged[part] = graph_.add_merge(conditions[index], nodes[part], merged[part]);
    }
  }
  const NodeId* nodes = merged.data();
  return build_term(shape, result, nodes);
}

State Merger::merge_states(std::vector<State> states) {
  std::vector<PredicateId> predicates(states.size());
  std::ranges::transform(states, predicates.begin(), &State::predicate);
  const PredicateId united = graph_.current = graph_.unite_predicates(predicates);
  if (states.size() == 1) {
    states[0].predicate = united;
    return std::move(states[0]);
  }
  const PredicateId ancestor = graph_.find_common_ancestor(predicates);
  std::vector<NodeId> conditions;
  conditions.reserve(predicates.size());
  for (const PredicateId predicate : predicates) {
    conditions.push_back(graph_.add_relative_condition(predicate, ancestor));
  }

  const size_t object_count = model_.objects.size();
  for (State& state : states) state.fields.resize(object_count);
  State result = states[0];
  result.predicate = united;
  std::vector<Term> terms(states.size());
  const auto merge_variable = [&](const auto& get_term) {
    std::ranges::transform(states, terms.begin(), get_term);
    if (graph_.tape_nodes) exclude_rare_non_numbers(graph_, predicates, terms);
    return merge_terms(states, conditions, terms, result);
  };
  // An object that a path has not created is unreachable from it, so any fields will do there.
  std::vector<size_t> changed_objects;
  for (size_t index = 0; index < object_count; ++index) {
    auto& fields = result.fields[index];
    bool has_changed = false;
    for (const State& state : states) {
      if (fields == nullptr) fields = state.fields[index];
      has_changed |= state.fields[index] != nullptr && state.fields[index] != fields;
    }
    for (State& state : states) {
      if (state.fields[index] == nullptr) state.fields[index] = fields;
    }
    if (has_changed) changed_objects.push_back(index);
  }
  for (const size_t index : changed_objects) {
    for (size_t field = 0; field < states[0].fields[index]->size(); ++field) {
      result.set_field(index, field, merge_variable([&](const State& state) {
                         return (*state.fields[index])[field];
                       }));
    }
  }
  for (size_t index = 0; index < result.registers.size(); ++index) {
    result.registers[index] =
        merge_variable([&](const State& state) { return state.registers[index]; });
  }
  graph_.current = united;
  return result;
}

}  // namespace alate::loops

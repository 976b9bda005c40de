#include "loops/nest/variables.h"

#include <algorithm>

namespace alate::loops {
namespace {

bool has_variable(const State& state, const Variable& variable) {
  return variable.owner == kRegisterOwner ||
         (variable.owner < std::ssize(state.fields) && state.fields[variable.owner] != nullptr);
}

/// It equals no Term of a State.
Term make_sample(Representation representation, TypeSet types) {
  return {representation, types, {kNoNode, kNoNode, kNoNode}};
}

}  // namespace

std::vector<NestVariables::KeyedVariable> NestVariables::list_variables(State& state) const {
  std::vector<KeyedVariable> variables;
  std::vector<bool> is_reached(state.fields.size());
  const auto add_owner = [&](int owner, size_t owner_key) {
    if (owner != kRegisterOwner) is_reached[owner] = true;
    const auto& terms = owner == kRegisterOwner ? state.registers : state.get_fields(owner);
    for (int index = 0; index < std::ssize(terms); ++index)
      variables.push_back({{owner, index}, boost::hash_value(std::pair(owner_key, index))});
  };
  add_owner(kRegisterOwner, 0);
  for (size_t depth = 0; depth < root_objects_.size(); ++depth)
    add_owner(root_objects_[depth], (depth + 1) << 32);
  for (size_t next = 0; next < variables.size();) {
    const KeyedVariable variable = variables[next++];
    const Term& term = variable.read_term(state);
    if (term.is_virtual() && !is_reached[term.index]) add_owner(term.index, variable.key);
  }
  for (size_t owner = 0; owner < is_reached.size(); ++owner) {
    if (!is_reached[owner]) state.fields[owner] = nullptr;
  }
  return variables;
}

bool NestVariables::can_merge_terms(const State& first, const Term& a, const State& second,
                                    const Term& b) const {
  if (a == b || (!a.is_virtual() && !b.is_virtual())) return true;
  const auto is_flat_tuple = [&](const State& state, const Term& term) {
    return term.is_virtual() && model_.objects[term.index].type == ObjectType::kMultipleValues &&
           std::ranges::none_of(state.get_fields(term), &Term::is_virtual);
  };
  return is_flat_tuple(first, a) && is_flat_tuple(second, b) &&
         first.get_fields(a).size() == second.get_fields(b).size();
}

State NestVariables::merge_states(State first, State second) {
  // Materializing an object on one path makes the other references to it differ.
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    list_variables(second);
    for (const KeyedVariable& variable : list_variables(first)) {
      if (!has_variable(first, variable) || !has_variable(second, variable)) continue;
      const Term a = variable.read_term(first);
      const Term b = variable.read_term(second);
      if (can_merge_terms(first, a, second, b)) continue;
      model_.materialize_term(first, a);
      model_.materialize_term(second, b);
      has_changed = true;
    }
  }
  return merger_.merge_states({std::move(first), std::move(second)});
}

void NestVariables::assume_variable(Variable variable, State& entry, VariableHints& hints) {
  const Term term = variable.read_term(entry);
  for (const KeyedVariable& candidate : list_variables(entry)) {
    if (candidate == variable && term.has_nodes())
      hints[candidate.key].sample = make_sample(term.representation, term.types);
  }
}

std::vector<NodeId> NestVariables::flatten_variables(const State& state) {
  std::vector<NodeId> nodes;
  for (const auto& [variable, shape] : shapes_)
    merger_.flatten_term(shape, state, variable.read_term(state), nodes);
  return nodes;
}

State NestVariables::begin_loop(State entry, double frequency, const VariableHints& hints) {
  const auto get_hint = [&](const KeyedVariable& variable) {
    const auto found = hints.find(variable.key);
    return found != hints.end() && has_variable(entry, variable) ? found->second : VariableHint{};
  };
  // Materializing an object can change the key of another.
  for (int count = -1; std::exchange(count, model_.allocation_count) != model_.allocation_count;) {
    for (const KeyedVariable& variable : list_variables(entry)) {
      if (get_hint(variable).is_materialized)
        model_.materialize_term(entry, variable.read_term(entry));
    }
  }
  for (const KeyedVariable& variable : list_variables(entry)) {
    const std::optional<Term> sample = get_hint(variable).sample;
    if (!sample || variable.read_term(entry).is_virtual()) continue;
    Shape& shape = shapes_.try_emplace(variable, variable.read_term(entry)).first->second;
    merger_.widen_shape(shape, entry, entry, *sample);
  }
  phis_ = flatten_variables(entry);
  graph_.begin_loop(frequency);
  graph_.invalidate_snapshot();
  header_ = std::move(entry);
  header_.predicate = graph_.current;
  for (NodeId& phi : phis_) phi = graph_.add_phi(phi);
  const NodeId* nodes = phis_.data();
  for (const auto& [variable, shape] : shapes_)
    variable.write_term(header_, merger_.build_term(shape, header_, nodes));
  return header_;
}

bool NestVariables::cover_state(State& last, VariableHints& hints) {
  const std::vector<KeyedVariable> variables = list_variables(header_);
  const auto has_changed = [&](const Variable& variable) {
    return has_variable(last, variable) && variable.read_term(last) != variable.read_term(header_);
  };
  for (const Variable& variable : variables) {
    if (has_changed(variable)) model_.materialize_term(last, variable.read_term(last));
  }
  bool is_covered = true;
  for (const KeyedVariable& variable : variables) {
    if (!has_changed(variable)) continue;
    if (variable.read_term(header_).is_virtual()) {
      hints[variable.key].is_materialized = true;
    } else {
      Shape& shape = shapes_.try_emplace(variable, variable.read_term(header_)).first->second;
      if (merger_.widen_shape(shape, header_, last, variable.read_term(last)) ==
          Widening::kUnchanged)
        continue;
      hints[variable.key].sample = make_sample(shape.representation, shape.types);
    }
    is_covered = false;
  }
  return is_covered;
}

void NestVariables::close_phis(const State& last) {
  const std::vector<NodeId> nodes = flatten_variables(last);
  for (size_t index = 0; index < phis_.size(); ++index)
    graph_[phis_[index]].operands[1] = nodes[index];
}

}  // namespace alate::loops

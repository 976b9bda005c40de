#include "loops/translation/loop_variables.h"

#include <algorithm>
#include <bit>

#include "loops/translation/linear_sum.h"

namespace alate::loops {

bool LoopVariables::try_add_copy(Variable variable, const State& entry, const State& last) {
  const Term& next = variable.read_term(last);
  if (model_.has_layout(next, VirtualObject::Layout::kPrivateList)) {
    const VirtualObject& list = model_.objects[next.index];
    return copies_.try_emplace(variable, Copy{list.structure, list.capacity}).second;
  }
  const Term& initial = variable.read_term(entry);
  if (model_.is_virtual_pair(initial) && next.is_tagged() && next == entry.get_fields(initial)[1]) {
    return copies_
        .try_emplace(variable, Copy{lists_.get_structure(entry, entry.get_fields(initial)[0]),
                                    head_.max_length})
        .second;
  }
  return initial.is_tagged() && initial != make_constant_term(graph_, kNull) &&
         model_.has_layout(next, VirtualObject::Layout::kSlots) &&
         copies_.try_emplace(variable, Copy{lists_.get_structure(last, next)}).second;
}

void LoopVariables::convert_initial_values(State& entry) {
  for (const auto& [variable, growth] : growing_lists_) {
    variable.write_term(
        entry, lists_.make_growing_list(entry, Term(variable.read_term(entry)), growth.structure,
                                        growth.element_count * head_.max_length));
    shapes_.insert_or_assign(variable, lists_.make_growing_shape(entry, variable.read_term(entry)));
  }
  for (const auto& [variable, copy] : copies_) {
    const Term initial = variable.read_term(entry);
    variable.write_term(entry, copy.list_capacity > 0
                                   ? lists_.concatenate_lists(entry, {&initial, 1}, copy.structure,
                                                              copy.list_capacity)
                                   : lists_.copy_object(entry, initial, copy.structure));
    shapes_.insert_or_assign(variable,
                             merger_.make_variable_shape(entry, variable.read_term(entry)));
  }
}

void LoopVariables::assume_variable(Variable variable, const State& entry) {
  Term term = variable.read_term(entry);
  if (!term.has_nodes()) return;
  Shape& shape = shapes_.try_emplace(variable, term).first->second;
  term.nodes[0] = kNoNode;
  merger_.widen_shape(shape, entry, entry, term);
}

std::vector<Variable> find_changed_variables(const State& header, const State& last) {
  std::vector<Variable> variables;
  for (int owner = kRegisterOwner; owner < std::ssize(header.fields); ++owner) {
    if (owner != kRegisterOwner &&
        (!header.fields[owner] || header.fields[owner] == last.fields[owner])) {
      continue;
    }
    const auto& terms = owner == kRegisterOwner ? header.registers : header.get_fields(owner);
    for (Variable variable{owner, 0}; variable.index < std::ssize(terms); ++variable.index) {
      if (variable.read_term(last) != terms[variable.index]) variables.push_back(variable);
    }
  }
  return variables;
}

Widening LoopVariables::widen_variable(Variable variable, const State& entry, const State& last) {
  Shape& shape = shapes_.try_emplace(variable, variable.read_term(entry)).first->second;
  return merger_.widen_shape(shape, entry, last, variable.read_term(last));
}

std::vector<NodeId> LoopVariables::flatten_variables(const State& state) {
  std::vector<NodeId> nodes;
  for (const auto& [variable, shape] : shapes_) {
    merger_.flatten_term(shape, state, variable.read_term(state), nodes);
  }
  graph_.current = state.predicate;
  return nodes;
}

State LoopVariables::add_phis(State state, std::span<const NodeId> initial_nodes,
                              std::vector<NodeId>& phis) {
  state.predicate = graph_.current;
  for (const NodeId initial : initial_nodes) phis.push_back(graph_.add_phi(initial));
  const NodeId* nodes = phis.data();
  origins_.clear();
  for (const auto& [variable, shape] : shapes_) {
    Term term = merger_.build_term(shape, state, nodes);
    if (const NodeId phi = term.get_node();
        shape.is_variable && term.is_fixnum() && !graph_.is_invariant(graph_[phi].operands[0]) &&
        graph_.get_loop(graph_[phi].operands[0]) == Graph::kEachIteration &&
        variable.owner == kRegisterOwner) {
      origins_[phi] = std::exchange(graph_[phi].operands[0], Graph::kFalseNode);
      term.nodes[0] = graph_.add_node(Operation::kAdd, origins_[phi], phi);
    }
    variable.write_term(state, term);
  }
  for (int index = 0; index < std::ssize(opaque_variables_); ++index) {
    opaque_variables_[index].write_term(state, {Representation::kOpaque, kOtherType, {}, index});
  }
  return state;
}

void LoopVariables::close_phis(const State& last, std::span<const NodeId> phis) {
  const std::vector<NodeId> nodes = flatten_variables(last);
  for (size_t index = 0; index < phis.size(); ++index) {
    const auto origin = origins_.find(phis[index]);
    const NodeId next = origin == origins_.end()
                            ? nodes[index]
                            : LinearSum(graph_, nodes[index], origin->second).build_node(graph_);
    graph_[phis[index]].operands[1] = next;
  }
}

void LoopVariables::record_carried_arrays(const Shape& shape, const State& header,
                                          const Term& term) {
  if (!shape.is_variable || !term.is_virtual()) return;
  const State::Fields& fields = header.get_fields(term);
  if (!model_.has_layout(term, VirtualObject::Layout::kSlots) && shape.fields[0].is_variable) {
    model_.carried_array_offsets.push_back(fields[0].get_node());
  }
  for (size_t index = 0; index < fields.size(); ++index)
    record_carried_arrays(shape.fields[index], header, fields[index]);
}

Widening LoopVariables::revise_inner_loop(const State& entry, const State& header,
                                          const State& last) {
  constexpr uint32_t kMaxUnrolledPassCount = 7;
  const bool prefers_unrolling = may_unroll_ && std::has_single_bit(head_.pass_counts) &&
                                 head_.pass_counts > 1 &&
                                 head_.pass_counts <= 1U << kMaxUnrolledPassCount;
  Widening result = Widening::kUnchanged;
  for (const Variable variable : find_changed_variables(header, last)) {
    const bool is_list = growing_lists_.contains(variable);
    Widening widening = is_list ? Widening::kImpossible : widen_variable(variable, entry, last);
    for (const State* state : {&entry, &last}) {
      const Term& term = variable.read_term(*state);
      if (widening == Widening::kImpossible && term.is_virtual())
        irregular_objects_.push_back(term.index);
    }
    const Term& initial = variable.read_term(entry);
    const bool may_be_short = model_.is_virtual_pair(initial) ||
                              (initial.is_tagged() && graph_.is_invariant(initial.get_node()));
    if (is_list || (widening == Widening::kImpossible && !prefers_unrolling && may_be_short)) {
      if (const auto growth =
              lists_.find_growth(last, variable.read_term(last), variable.read_term(header))) {
        const bool is_new = std::exchange(growing_lists_[variable], *growth) != *growth;
        widening = is_new ? Widening::kChanged : Widening::kUnchanged;
      }
    }
    // A list that seemed to grow at its front may turn out to be rebuilt, as by `append`.
    const bool may_copy = !is_list || model_.has_layout(variable.read_term(last),
                                                        VirtualObject::Layout::kPrivateList);
    if (widening == Widening::kImpossible && may_copy && !prefers_unrolling &&
        try_add_copy(variable, entry, last)) {
      growing_lists_.erase(variable);
      widening = Widening::kChanged;
    }
    if (const Term& next = variable.read_term(last); widening == Widening::kImpossible) {
      has_owned_successor_ |= next.is_tagged() && model_.lanes.may_be_owned(next.get_node());
    }
    result = std::max(result, widening);
  }

  return ++attempt_count_ > kMaxAttemptCount ? Widening::kImpossible : result;
}

void LoopVariables::push_list_elements(const State& header, State& last) {
  for (const auto& [variable, growth] : growing_lists_) {
    variable.write_term(
        last, lists_.push_elements(last, variable.read_term(last), variable.read_term(header)));
  }
}

bool LoopVariables::revise_outer_variable(Variable variable, const State& entry,
                                          const State& header, const State& last) {
  if (std::ranges::count(opaque_variables_, variable) > 0) return false;
  const Widening widening = widen_variable(variable, entry, last);
  if (widening == Widening::kUnchanged) return false;
  // The shape of a copy is fixed.
  if (widening == Widening::kChanged && !copies_.contains(variable)) return true;
  shapes_.erase(variable);
  const bool is_read = std::ranges::any_of(model_.accesses, [&](const Access& access) {
    return access.kind <= Access::Kind::kAccumulation &&
           access.address.object == variable.read_term(header).get_node();
  });
  if (!is_read || !model_.has_layout(variable.read_term(last), VirtualObject::Layout::kSlots) ||
      !try_add_copy(variable, entry, last)) {
    copies_.erase(variable);
    opaque_variables_.push_back(variable);
  }
  return true;
}

void LoopVariables::forget_objects() {
  shapes_.erase(shapes_.lower_bound({0, 0}), shapes_.end());
  for (const auto& [variable, copy] : std::exchange(copies_, {})) shapes_.erase(variable);
  opaque_variables_.clear();
}

std::vector<CarriedVariable> LoopVariables::list_variables(const State& entry,
                                                           const State& last) const {
  std::vector<CarriedVariable> variables;
  const auto add_variable = [&](Variable variable, bool is_opaque) {
    variables.push_back({variable.owner, variable.index, is_opaque, variable.read_term(entry),
                         variable.read_term(last)});
  };
  for (const Variable variable : opaque_variables_) add_variable(variable, true);
  for (const auto& [variable, shape] : shapes_) add_variable(variable, false);
  return variables;
}

}  // namespace alate::loops

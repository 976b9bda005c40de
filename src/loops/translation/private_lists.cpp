#include "loops/translation/private_lists.h"

#include <algorithm>
#include <set>

#include "bytecode/builtin.h"
#include "loops/intrinsics/callbacks.h"

namespace alate::loops {
namespace {

using enum simd::Opcode;
using Layout = VirtualObject::Layout;

[[noreturn]] void throw_irregular_list() {
  throw Unsupported{"has an inner loop that builds a list of differing elements"};
}

int count_words(const ElementPart& part) {
  if (part.representation == Representation::kVirtual) return 0;
  if (part.representation != Representation::kNumber) return 1;
  return (part.types & kRatioType) != 0 ? 3 : 2;
}

/// Advances `part` past its subtree.
int64_t count_subtree_words(const ElementPart*& part) {
  const ElementPart& own = *part++;
  int64_t count = count_words(own);
  for (size_t index = 0; index < own.field_count; ++index) count += count_subtree_words(part);
  if (own.capacity != 0) count = 1 + own.capacity * count;
  if (count > kMaxPrivateWordCount) throw Unsupported{"allocates long vectors in each iteration"};
  return count;
}

int64_t count_words(const ElementStructure& structure) {
  const ElementPart* part = structure.data();
  return count_subtree_words(part);
}

bool is_empty_list(const ElementPart& part) {
  return part.representation == Representation::kVirtual && part.type == kPairType &&
         part.field_count == 0;
}

/// The virtual pairs at the start of `list`, up to `end`.
std::vector<Term> list_pairs(const ObjectModel& model, const State& state, Term list,
                             const Term& end = {}) {
  std::vector<Term> pairs;
  for (; list != end && model.is_virtual_pair(list) && pairs.size() < kMaxVirtualListLength;
       list = state.get_fields(list)[1])
    pairs.push_back(list);
  return pairs;
}

/// Advances `part` past its subtree.
ElementStructure take_subtree(const ElementPart*& part) {
  const ElementPart* const first = part;
  count_subtree_words(part);
  return {first, part};
}

}  // namespace

PrivateLists::View PrivateLists::get_view(const State& state, const Term& list) {
  const State::Fields& fields = state.get_fields(list);
  return {fields[0].get_node(), fields[1].get_node(), fields[2].get_node(), fields[3].get_node(),
          fields[4].get_node()};
}

Term PrivateLists::make_view(State& state, const Term& source, const View& view) {
  return model_.make_object(
      state, model_.objects[source.index],
      {Term::make_fixnum(view.buffer), Term::make_fixnum(view.length),
       Term::make_fixnum(view.first), Term::make_fixnum(view.step), Term::make_fixnum(view.last)});
}

NodeId PrivateLists::locate_element(const View& view, NodeId index) {
  return graph_.add_node(kAdd, view.first, graph_.add_node(kMultiply, view.step, index));
}

ElementStructure PrivateLists::get_structure(const State& state, const Term& element) const {
  ElementStructure structure;
  for (std::vector<Term> pending = {element}; !pending.empty();) {
    const Term term = pending.back();
    pending.pop_back();
    require_inspectable(term);
    // The end of a short list stays a constant, so its length stays known.
    const bool ends_list = !structure.empty() && term == make_constant_term(graph_, kNull);
    structure.push_back({ends_list ? Representation::kVirtual : term.representation, term.types});
    if (!term.is_virtual()) continue;
    if (model_.has_layout(term, Layout::kPrivateList)) {
      const VirtualObject& list = model_.objects[term.index];
      structure.back().field_count = 1;
      structure.back().capacity = std::max<int64_t>(list.capacity, 1);
      structure.insert(structure.end(), list.structure.begin(), list.structure.end());
      continue;
    }
    if (!model_.has_layout(term, Layout::kSlots) || structure.size() > kMaxVirtualListLength)
      throw_irregular_list();
    structure.back().type = model_.objects[term.index].type;
    structure.back().field_count = state.get_fields(term).size();
    std::ranges::reverse_copy(state.get_fields(term), std::back_inserter(pending));
  }
  return structure;
}

std::optional<PrivateLists::Growth> PrivateLists::find_growth(const State& state, const Term& list,
                                                              const Term& tail) const {
  // Nested choices share their parts, so the paths through them can be exponentially many.
  std::set<int> visited_indexes;
  for (std::vector<Term> pending = {list}; !pending.empty();) {
    const Term term = pending.back();
    pending.pop_back();
    if (term == tail || !term.is_virtual() || !visited_indexes.insert(term.index).second) continue;
    const State::Fields& fields = state.get_fields(term);
    if (model_.has_layout(term, Layout::kChoice)) {
      pending.insert(pending.end(), {fields[2], fields[1]});
    } else if (const std::vector<Term> pairs = list_pairs(model_, state, term, tail);
               !pairs.empty() && state.get_fields(pairs.back())[1] == tail) {
      return Growth{get_structure(state, fields[0]), std::ssize(pairs)};
    }
  }
  return std::nullopt;
}

Term PrivateLists::make_list(State& state, ElementStructure structure, int64_t capacity) {
  const int64_t size = count_words(structure);
  const NodeId buffer = model_.allocate_private_words(graph_.add_constant(capacity * size));
  const Term list = model_.make_object(
      state,
      {.layout = Layout::kPrivateList, .structure = std::move(structure), .capacity = capacity},
      {});
  model_.record_copy(list.index, list.index);
  return make_view(state, list,
                   {buffer, Graph::kFalseNode, graph_.add_with_constant(kSubtract, buffer, size),
                    graph_.add_constant(-size), buffer});
}

Term PrivateLists::make_growing_list(State& state, const Term& initial,
                                     const ElementStructure& structure, int64_t capacity) {
  constexpr int64_t kMaxInitialLength = 16;
  const bool is_empty = initial == make_constant_term(graph_, kNull);
  const Term list = make_list(state, structure, capacity + (is_empty ? 0 : kMaxInitialLength));
  model_.objects[list.index].is_growing = true;
  if (is_empty) return list;
  const Term source =
      reverse_list(state, concatenate_lists(state, {&initial, 1}, structure, kMaxInitialLength));
  model_.objects[list.index].is_heap_copy = true;  // It ends in the pairs of `initial`.
  View view = get_view(state, list);
  view.length = get_view(state, source).length;
  const auto locate_slot = [&](NodeId index) {
    return graph_.add_node(kAdd, view.buffer,
                           graph_.add_with_constant(kMultiply, index, count_words(structure)));
  };
  model_.add_element_loop(view.length, 1, [&](NodeId index) {
    store_element(state, list, locate_slot(index), load_element(state, source, index));
  });
  view.first = locate_slot(graph_.add_with_constant(kSubtract, view.length, 1));
  return make_view(state, list, view);
}

Shape PrivateLists::make_growing_shape(State& state, const Term& list) {
  View longer = get_view(state, list);
  longer.length = longer.first = kNoNode;
  Shape shape(list);
  Merger(graph_, model_).widen_shape(shape, state, state, make_view(state, list, longer));
  return shape;
}

void PrivateLists::store_part(const State& state, NodeId offset, const Term& term,
                              const ElementPart*& part, int64_t& word_index) {
  const ElementPart& expected = *part++;
  const auto store_word = [&](NodeId word) {
    model_.store_private_word(offset, graph_.add_constant(word_index++), word);
  };
  if (expected.representation != Representation::kVirtual) {
    const ElementPart actual{term.representation, term.types};
    if (actual.representation != expected.representation ||
        count_words(actual) != count_words(expected))
      throw_irregular_list();
    for (int index = 0; index < count_words(expected); ++index) store_word(term.nodes[index]);
    return;
  }
  if (is_empty_list(expected)) {
    if (term != make_constant_term(graph_, kNull)) throw_irregular_list();
    return;
  }
  if (expected.capacity != 0) {
    const ElementStructure structure = take_subtree(part);
    if (!model_.has_layout(term, Layout::kPrivateList) ||
        model_.objects[term.index].structure != structure)
      throw_irregular_list();
    model_.record_list_element(term.index);
    const NodeId length = get_view(state, term).length;
    graph_.add_check(graph_.add_with_constant(kLessUnsigned, length, expected.capacity + 1));
    store_word(length);
    const NodeId first = graph_.add_with_constant(kAdd, offset, word_index);
    const int64_t size = count_words(structure);
    State scratch = state;
    model_.add_element_loop(length, expected.capacity / 3, [&](NodeId index) {
      store_element(scratch, term,
                    graph_.add_node(kAdd, first, graph_.add_with_constant(kMultiply, index, size)),
                    load_element(scratch, term, index));
    });
    word_index += expected.capacity * size;
    return;
  }
  if (!model_.has_layout(term, Layout::kSlots) ||
      model_.objects[term.index].type != expected.type ||
      state.get_fields(term).size() != expected.field_count) {
    throw_irregular_list();
  }
  model_.record_list_element(term.index);
  for (const Term& field : state.get_fields(term))
    store_part(state, offset, field, part, word_index);
}

void PrivateLists::store_element(const State& state, const Term& list, NodeId offset,
                                 const Term& element) {
  const ElementStructure structure = model_.objects[list.index].structure;
  const ElementPart* part = structure.data();
  int64_t word_index = 0;
  store_part(state, offset, element, part, word_index);
}

NodeId PrivateLists::store_pushed_elements(const State& state, const Term& list, const Term& tail) {
  const View view = get_view(state, tail);
  if (list == tail) return view.length;
  if (model_.has_layout(list, Layout::kChoice)) {
    const State::Fields& fields = state.get_fields(list);
    const PredicateId parent = graph_.current;
    const double frequency = graph_.get_predicate(parent).frequency;
    const Graph::Branch branches[] = {{fields[0].get_node(), frequency},
                                      {graph_.add_not(fields[0].get_node()), frequency}};
    const PredicateId first = graph_.split_predicate(branches);
    NodeId lengths[2];
    for (int index = 0; index < 2; ++index) {
      graph_.current = first + index;
      lengths[index] = store_pushed_elements(state, fields[1 + index], tail);
    }
    graph_.current = parent;
    return graph_.add_select(fields[0].get_node(), lengths[0], lengths[1]);
  }
  const std::vector<Term> pairs = list_pairs(model_, state, list, tail);
  if (pairs.empty() || state.get_fields(pairs.back())[1] != tail) throw_irregular_list();
  const int64_t count = std::ssize(pairs);
  graph_.add_check(graph_.add_with_constant(kLess, view.length,
                                            model_.objects[tail.index].capacity - count + 1));
  for (int64_t index = 0; index < count; ++index) {
    model_.record_copy(tail.index, pairs[index].index);
    store_element(state, tail, locate_element(view, graph_.add_constant(index - count)),
                  state.get_fields(pairs[index])[0]);
  }
  return graph_.add_with_constant(kAdd, view.length, count);
}

Term PrivateLists::push_elements(State& state, const Term& list, const Term& tail) {
  View view = get_view(state, tail);
  view.length = store_pushed_elements(state, list, tail);
  const int64_t size = count_words(model_.objects[tail.index].structure);
  view.first = graph_.add_node(kAdd, graph_.add_with_constant(kMultiply, view.length, size),
                               graph_.add_with_constant(kSubtract, view.buffer, size));
  return make_view(state, tail, view);
}

Term PrivateLists::tabulate_list(State& state, NodeId count, const Profile::Site& site,
                                 const std::function<Term(NodeId)>& get_element) {
  graph_.add_check(graph_.add_with_constant(kLessUnsigned, count, site.max_length + 1));
  Term list;
  View view{};
  model_.add_element_loop(count, site.last_length, [&](NodeId index) {
    const Term element = get_element(index);
    list = make_list(state, get_structure(state, element), site.max_length);
    const NodeId buffer = get_view(state, list).buffer;
    view = {buffer, count, buffer,
            graph_.add_constant(count_words(model_.objects[list.index].structure))};
    store_element(state, list, locate_element(view, index), element);
  });
  // A nest unrolls the loop, and has checked that it has no pass.
  if (!list.is_virtual()) return make_constant_term(graph_, kNull);
  view.last = locate_element(view, graph_.add_with_constant(kSubtract, count, 1));
  return make_view(state, list, view);
}

Term PrivateLists::copy_part(State& state, const Term& term, const ElementPart*& part) {
  const ElementPart& own = *part++;
  if (own.representation != Representation::kVirtual) {
    Shape shape(term);
    shape.is_variable = true;
    shape.representation = own.representation;
    shape.types = own.types;
    Term source = term;
    if (source.is_tagged()) source.types = own.types;
    if (source.is_tagged() && own.representation == Representation::kBoolean) {
      source = Term::make_boolean(test_truth(graph_, source));
      graph_.add_check(model_.test_identity(state, source, term));
    }
    if ((source.types & ~own.types) != 0 || !source.has_nodes()) throw_irregular_list();
    if (graph_.tape_nodes && (source.types & kFloatTypes) != 0) source.types |= kBoxedFloatType;
    Merger merger(graph_, model_);
    std::vector<NodeId> nodes;
    merger.flatten_term(shape, State{graph_.current}, source, nodes);
    const NodeId* first_node = nodes.data();
    return merger.build_term(shape, state, first_node);
  }
  if (is_empty_list(own)) {
    const Term empty_list = make_constant_term(graph_, kNull);
    graph_.add_check(model_.test_identity(state, term, empty_list));
    return empty_list;
  }
  if (own.capacity != 0) {
    const ElementStructure structure = take_subtree(part);
    return model_.has_layout(term, Layout::kPrivateList) &&
                   model_.objects[term.index].structure == structure
               ? term
               : concatenate_lists(state, {&term, 1}, structure, own.capacity);
  }
  if (own.type == ObjectType::kRecord || own.type == ObjectType::kVector) {
    graph_.add_check(graph_.add_with_constant(kEqual, model_.get_length(state, term, own.type),
                                              own.field_count));
  } else if (own.type != kPairType) {
    throw_irregular_list();
  }
  State::Fields fields;
  for (size_t index = 0; index < own.field_count; ++index) {
    fields.push_back(copy_part(state, model_.load_slot(state, term, own.type, index), part));
  }
  const Term copy =
      model_.make_object(state, {.type = own.type, .is_heap_copy = true}, std::move(fields));
  model_.record_copy(term.is_virtual() ? term.index : copy.index, copy.index);
  model_.record_type_access(Access::Kind::kCopy, own.type);
  return copy;
}

Term PrivateLists::copy_object(State& state, const Term& term, const ElementStructure& structure) {
  const ElementPart* part = structure.data();
  return copy_part(state, term, part);
}

Term PrivateLists::concatenate_lists(State& state, std::span<const Term> lists,
                                     const ElementStructure& structure, int64_t capacity) {
  const Term result = make_list(state, structure, capacity);
  model_.objects[result.index].is_heap_copy = true;
  const NodeId buffer = get_view(state, result).buffer;
  View view{buffer, Graph::kFalseNode, buffer, graph_.add_constant(count_words(structure))};
  // Each returns the index of the first new element, or stores one.
  const auto extend_result = [&](NodeId count) {
    const NodeId first = std::exchange(view.length, graph_.add_node(kAdd, view.length, count));
    graph_.add_check(graph_.add_with_constant(kLessUnsigned, view.length, capacity + 1));
    return first;
  };
  const auto store_copy = [&](NodeId index, const Term& element) {
    store_element(state, result, locate_element(view, index),
                  copy_object(state, element, structure));
  };
  for (const Term& source : lists) {
    Term list = source;
    for (; model_.is_virtual_pair(list); list = state.get_fields(list)[1]) {
      model_.record_copy(list.index, result.index);
      store_copy(extend_result(graph_.add_constant(1)), Term(state.get_fields(list)[0]));
    }
    if (model_.has_layout(list, Layout::kPrivateList)) {
      const NodeId count = get_view(state, list).length;
      const NodeId first = extend_result(count);
      model_.add_element_loop(count, capacity / 4, [&](NodeId index) {
        store_copy(graph_.add_node(kAdd, first, index), load_element(state, list, index));
      });
    } else if (list != make_constant_term(graph_, kNull)) {
      // The program shares the pairs of the last list.
      if (&source == &lists.back()) model_.record_type_access(Access::Kind::kCopy, kPairType);
      NodeId cursor = convert_to_tagged_node(graph_, list);
      const NodeId builtin = graph_.add_constant(reinterpret_cast<int64_t>(find_builtin("length")));
      const NodeId count = convert_to_fixnum_node(
          graph_,
          model_.add_reading_callback(callbacks::kCallUnaryBuiltin, {cursor, cursor, builtin},
                                      /*reads_pairs=*/true, kFixnumType));
      const NodeId first = extend_result(count);
      model_.add_element_loop(count, 1, {&cursor, 1}, [&](NodeId index) {
        const Term pair = Term::make_tagged(cursor, kOtherType);
        store_copy(graph_.add_node(kAdd, first, index),
                   model_.load_slot(state, pair, kPairType, 0));
        cursor = convert_to_tagged_node(graph_, model_.load_slot(state, pair, kPairType, 1));
      });
    }
  }
  view.last = locate_element(view, graph_.add_with_constant(kSubtract, view.length, 1));
  return make_view(state, result, view);
}

Term PrivateLists::unify_list(State& state, const Term& list) {
  const std::vector<Term> pairs = list_pairs(model_, state, list);
  if (pairs.empty()) return list;
  const Term tail = state.get_fields(pairs.back())[1];
  if (!model_.has_layout(tail, Layout::kPrivateList)) return list;
  const VirtualObject object = model_.objects[tail.index];
  return concatenate_lists(state, {&list, 1}, object.structure,
                           object.capacity + std::ssize(pairs));
}

std::vector<Term> PrivateLists::spread_list(State& state, Term list, size_t count,
                                            std::span<const TypeSet> types) {
  const Term empty_list = make_constant_term(graph_, kNull);
  std::vector<Term> elements;
  while (elements.size() < (model_.is_virtual_pair(list) ? kMaxVirtualListLength : count) &&
         list != empty_list) {
    if (model_.has_layout(list, Layout::kPrivateList)) {
      elements.push_back(load_element(state, list, Graph::kFalseNode));
      list = drop_elements(state, list, graph_.add_constant(1));
    } else {
      elements.push_back(model_.load_slot(
          state, list, kPairType, 0, elements.size() < types.size() ? types[elements.size()] : 0));
      list = model_.load_slot(state, list, kPairType, 1);
    }
  }
  graph_.add_check(model_.test_identity(state, list, empty_list));
  return elements;
}

Term PrivateLists::build_part(State& state, const View& owner, NodeId offset,
                              const ElementPart*& part, int64_t& word_index) {
  const ElementPart& own = *part++;
  const auto load_word = [&] {
    return graph_.add_pinned_node(
        {kLoadPrivate, {graph_.add_with_constant(kAdd, offset, word_index++), kNoNode, kNoNode}});
  };
  if (is_empty_list(own)) return make_constant_term(graph_, kNull);
  if (own.capacity != 0) {
    ElementStructure structure = take_subtree(part);
    const int64_t size = count_words(structure);
    // The owner's buffer keeps the view from being overwritten by a later pass.
    View view{owner.buffer, load_word()};
    view.first = graph_.add_with_constant(kAdd, offset, word_index);
    view.step = graph_.add_constant(size);
    view.last = locate_element(view, graph_.add_with_constant(kSubtract, view.length, 1));
    word_index += own.capacity * size;
    const Term list = model_.make_object(state,
                                         {.layout = Layout::kPrivateList,
                                          .is_heap_copy = true,
                                          .structure = std::move(structure),
                                          .capacity = own.capacity},
                                         {});
    model_.record_list_element(list.index);
    return make_view(state, list, view);
  }
  if (own.representation == Representation::kVirtual) {
    State::Fields fields(own.field_count);
    for (Term& field : fields) field = build_part(state, owner, offset, part, word_index);
    // It may be a copy of an existing object.
    const Term object =
        model_.make_object(state, {.type = own.type, .is_heap_copy = true}, std::move(fields));
    model_.record_list_element(object.index);
    return object;
  }
  Term term{own.representation, own.types};
  if (own.representation == Representation::kNumber) term.nodes[2] = graph_.add_float(1);
  for (int index = 0; index < count_words(own); ++index) term.nodes[index] = load_word();
  // In the other lanes the word is arbitrary, and so must not be taken for a pointer.
  if (term.is_tagged())
    term.nodes[0] = graph_.add_and(term.get_node(), graph_.get_predicate(graph_.current).mask);
  return term;
}

Term PrivateLists::load_element(State& state, const Term& list, NodeId index) {
  const View view = get_view(state, list);
  graph_.add_check(graph_.add_node(kLessUnsigned, index, view.length));
  const ElementStructure structure = model_.objects[list.index].structure;
  const ElementPart* part = structure.data();
  int64_t word_index = 0;
  return build_part(state, view, locate_element(view, index), part, word_index);
}

Term PrivateLists::drop_elements(State& state, const Term& list, NodeId count) {
  const View view = get_view(state, list);
  graph_.add_check(graph_.add_not(graph_.add_node(kLessUnsigned, view.length, count)));
  return make_view(state, list,
                   {view.buffer, graph_.add_node(kSubtract, view.length, count),
                    locate_element(view, count), view.step, view.last});
}

Term PrivateLists::take_elements(State& state, const Term& list, NodeId count) {
  View view = get_view(state, list);
  graph_.add_check(graph_.add_not(graph_.add_node(kLessUnsigned, view.length, count)));
  view.length = count;
  view.last = locate_element(view, graph_.add_with_constant(kSubtract, count, 1));
  return make_view(state, list, view);
}

Term PrivateLists::reverse_list(State& state, const Term& list) {
  const View view = get_view(state, list);
  const Term result =
      make_view(state, list,
                {view.buffer, view.length, view.last,
                 graph_.add_node(kSubtract, Graph::kFalseNode, view.step), view.first});
  VirtualObject& object = model_.objects[result.index];
  object.is_growing = false;
  if (object.structure.size() == 1) object.is_heap_copy = false;  // All of its pairs are new.
  return result;
}

}  // namespace alate::loops

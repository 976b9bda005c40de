// The intrinsics for vectors and lists.
#include <boost/range/adaptor/reversed.hpp>

#include "loops/derivatives/imports.h"
#include "loops/intrinsics/callbacks.h"
#include "loops/intrinsics/generic_arithmetic.h"
#include "loops/intrinsics/intrinsics.h"
#include "loops/translation/linear_sum.h"
#include "loops/translation/private_lists.h"
#include "value/symbol.h"

namespace alate::loops {
namespace {

using enum ObjectType;
using enum simd::Opcode;

// Vectors.

/// The type to expect of argument `position`, for a procedure that takes a `type`. A virtual
/// f64vector becomes a differentiated vector only when it is committed.
ObjectType select_type(const IntrinsicCall& call, ObjectType type, size_t position = 0) {
  if (!is_float_vector(type)) return type;
  return call.arguments[position].is_tagged() && (call.site.differentiated_vectors >> position & 1)
             ? kDifferentiatedVector
             : kF64Vector;
}

/// Whether `term` is expected to be a float that private memory can hold without allocation.
bool is_unboxed_float(const Graph& graph, const Term& term) {
  return term.types == kImmediateFloatType ||
         (graph.tape_nodes && term.types != 0 && (term.types & ~kFloatTypes) == 0);
}

template <ObjectType kType>
Term get_length(IntrinsicCall& call) {
  return Term::make_fixnum(
      call.model.get_length(call.state, call.arguments[0], select_type(call, kType)));
}

template <ObjectType kType>
Term load_element(IntrinsicCall& call) {
  return call.model.load_field(call.state, call.arguments[0], select_type(call, kType),
                               convert_to_fixnum_node(call.graph, call.arguments[1]),
                               call.site.types);
}

template <ObjectType kType>
Term store_element(IntrinsicCall& call) {
  const ObjectType type = select_type(call, kType);
  call.model.try_add_scratch_array(call.site, call.arguments[0], type);
  Term content = call.arguments[2];
  if (content.is_float()) content.types |= call.site.types & kBoxedFloatType;
  call.model.store_field(call.state, call.arguments[0], type,
                         convert_to_fixnum_node(call.graph, call.arguments[1]), content);
  return make_constant_term(call.graph, kUnspecified);
}

template <ObjectType kType>
Term make_filled_array(IntrinsicCall& call) {
  Graph& graph = call.graph;
  Term fill = call.arguments.size() == 2 ? call.arguments[1] : Term{};
  if (kType == kF64Vector) fill = Term::make_float(convert_to_float_node(graph, fill));
  if (is_unboxed_float(graph, fill)) fill = untag_number(graph, fill);
  // Otherwise no merge may make it a float, which would mean that there is no kFillMarker.
  if (fill.is_tagged()) fill.types |= kOtherType;
  if (!fill.has_nodes()) throw Unsupported{"fills a new vector with values other than floats"};
  const NodeId length = convert_to_fixnum_node(graph, call.arguments[0]);
  const Term array =
      call.model.make_private_array(call.state, kType, length, call.site.max_length, fill);
  call.model.add_element_loop(length, call.site.last_length, [&](NodeId index) {
    call.model.store_private_word(
        call.state.get_fields(array)[0].get_node(), index,
        fill.is_float() ? fill.get_node() : graph.add_constant(kFillMarker));
  });
  return array;
}

/// The caller must store each element.
Term make_float_array(IntrinsicCall& call, ObjectType type, NodeId length) {
  return call.model.make_private_array(call.state, type, length, call.site.max_length,
                                       Term::make_float(Graph::kFalseNode));
}

template <ObjectType kType>
Term make_array_of_arguments(IntrinsicCall& call) {
  const auto is_float = [&](const Term& term) { return is_unboxed_float(call.graph, term); };
  if (kType == kVector && !std::ranges::all_of(call.arguments, is_float))
    return call.model.make_object(call.state, kVector,
                                  {call.arguments.begin(), call.arguments.end()});
  const Term array = make_float_array(call, kType, call.graph.add_constant(call.arguments.size()));
  for (size_t index = 0; index < call.arguments.size(); ++index) {
    call.model.store_field(call.state, array, kType, call.graph.add_constant(index),
                           call.arguments[index]);
  }
  return array;
}

void require_whole_array(const IntrinsicCall& call) {
  if (call.arguments.size() > call.builtin.entry.min_argument_count) {
    throw Unsupported{"calls " + std::string(call.builtin.get_name()) + " with a range"};
  }
}

/// Stores `get_element(index)` into the first `count` elements of `array`.
void store_elements(IntrinsicCall& call, const Term& array, ObjectType type, NodeId count,
                    const auto& get_element) {
  if (!call.model.has_layout(array, VirtualObject::Layout::kPrivateArray) &&
      !call.model.try_add_scratch_array(call.site, array, type)) {
    throw Unsupported{"calls " + std::string(call.builtin.get_name()) + " on an existing vector"};
  }
  call.model.get_length(call.state, array, type);
  call.model.add_element_loop(count, call.site.last_length, [&](NodeId index) {
    call.model.store_field(call.state, array, type, index, get_element(index));
  });
}

template <ObjectType kType>
Term fill_array(IntrinsicCall& call) {
  require_whole_array(call);
  const Term fill = untag_number(call.graph, call.arguments[1]);
  store_elements(call, call.arguments[0], select_type(call, kType),
                 get_length<kType>(call).get_node(), [&](NodeId /*index*/) { return fill; });
  return make_constant_term(call.graph, kUnspecified);
}

// Lists. One may be in the heap, consist of virtual pairs, or be a private list.

PrivateLists get_lists(IntrinsicCall& call) { return {call.graph, call.model}; }

bool is_private_list(const IntrinsicCall& call, const Term& term) {
  return call.model.has_layout(term, VirtualObject::Layout::kPrivateList);
}

/// Whether `list` is proper and all of its pairs are virtual.
bool is_virtual_list(IntrinsicCall& call, Term list) {
  for (size_t length = 0; call.model.is_virtual_pair(list) && length < kMaxVirtualListLength;
       ++length)
    list = call.state.get_fields(list)[1];
  return list == make_constant_term(call.graph, kNull);
}

/// The list at `position` of the arguments; see PrivateLists::unify_list.
Term unify_argument(IntrinsicCall& call, size_t position = 0) {
  return get_lists(call).unify_list(call.state, call.arguments[position]);
}

NodeId get_private_length(const IntrinsicCall& call, const Term& list) {
  return call.state.get_fields(list)[1].get_node();
}

template <const simd::Callback& kCallback>
Term search_list(IntrinsicCall& call) {
  return add_builtin_callback(call, kCallback, /*reads_pairs=*/true);
}

template <size_t kField>
Term load_pair_field(IntrinsicCall& call) {
  const Term& pair = call.arguments[0];
  if (!is_private_list(call, pair))
    return call.model.load_slot(call.state, pair, kPairType, kField, call.site.types);
  return kField == 0 ? get_lists(call).load_element(call.state, pair, Graph::kFalseNode)
                     : get_lists(call).drop_elements(call.state, pair, call.graph.add_constant(1));
}

Term make_list(IntrinsicCall& call) { return call.model.make_list(call.state, call.arguments); }

/// `cons*`.
Term prepend_elements(IntrinsicCall& call) {
  Term list = call.arguments.back();
  for (size_t index = call.arguments.size() - 1; index-- > 0;)
    list = call.model.allocate_object(call.state, &call.site, kPairType,
                                      {call.arguments[index], list});
  return list;
}

Term make_progression(IntrinsicCall& call) {
  Graph& graph = call.graph;
  const auto get_element = [&](NodeId index) {
    Term term = Term::make_fixnum(index);
    if (call.arguments.size() > 2)
      term = combine_numbers(graph, kFloatMultiply, term, call.arguments[2]);
    return call.arguments.size() > 1 ? combine_numbers(graph, kFloatAdd, call.arguments[1], term)
                                     : term;
  };
  return get_lists(call).tabulate_list(call.state, convert_to_fixnum_node(graph, call.arguments[0]),
                                       call.site, get_element);
}

Term reverse_list(IntrinsicCall& call) {
  if (const Term list = unify_argument(call); is_private_list(call, list))
    return get_lists(call).reverse_list(call.state, list);
  std::vector<Term> elements = call.model.get_elements(call.state, call.arguments[0]);
  std::ranges::reverse(elements);
  return call.model.make_list(call.state, elements);
}

Term test_list(IntrinsicCall& call) {
  Term rest = call.arguments[0];
  for (size_t count = 0; call.model.is_virtual_pair(rest); rest = call.state.get_fields(rest)[1]) {
    if (++count > kMaxVirtualListLength)
      throw_for_objects("creates a long or circular list", {rest});
  }
  require_single_value(call, rest);
  const bool is_list = is_private_list(call, rest) || rest == make_constant_term(call.graph, kNull);
  if (is_list || !rest.is_tagged())
    return make_constant_term(call.graph, Value::from_boolean(is_list));
  IntrinsicCall rest_call = call;
  rest_call.arguments = {&rest, 1};
  return search_list<callbacks::kCallUnaryBuiltin>(rest_call);
}

Term check_finite_list(IntrinsicCall& call) {
  Term rest = call.arguments[0];
  for (size_t count = 0; call.model.is_virtual_pair(rest) && count < kMaxVirtualListLength; ++count)
    rest = call.state.get_fields(rest)[1];
  if (!is_private_list(call, rest) && rest != make_constant_term(call.graph, kNull))
    return call.model.call_builtin(call);
  return make_constant_term(call.graph, kUnspecified);
}

Term get_list_length(IntrinsicCall& call) {
  const Term list = unify_argument(call);
  if (!list.is_virtual()) return search_list<callbacks::kCallUnaryBuiltin>(call);
  if (is_private_list(call, list)) return Term::make_fixnum(get_private_length(call, list));
  return Term::make_fixnum(
      call.graph.add_constant(call.model.get_elements(call.state, list).size()));
}

Term get_list_element(IntrinsicCall& call) {
  const Term list = unify_argument(call);
  if (!list.is_virtual()) return search_list<callbacks::kCallBinaryBuiltin>(call);
  const NodeId index = convert_to_fixnum_node(call.graph, call.arguments[1]);
  if (is_private_list(call, list)) return get_lists(call).load_element(call.state, list, index);
  const Term vector =
      call.model.make_object(call.state, kVector, call.model.get_elements(call.state, list));
  return call.model.load_field(call.state, vector, kVector, index, call.site.types);
}

Term append_lists(IntrinsicCall& call) {
  if (call.arguments.empty()) return make_list(call);
  const bool extends_growing_list = call.arguments.size() == 2 &&
                                    is_virtual_list(call, call.arguments[0]) &&
                                    is_private_list(call, call.arguments[1]) &&
                                    call.model.objects[call.arguments[1].index].is_growing;
  for (const Term& list : call.arguments) {
    if (!is_private_list(call, list) || extends_growing_list) continue;
    const VirtualObject object = call.model.objects[list.index];
    return get_lists(call).concatenate_lists(
        call.state, call.arguments, object.structure,
        std::max<int64_t>(object.capacity, call.site.max_length) * std::ssize(call.arguments));
  }
  if (const TypeSet types =
          call.site.argument_types.empty() ? kOtherType : call.site.argument_types[0];
      call.arguments[0].is_tagged() && (types & kOtherType) == 0) {
    return get_lists(call).concatenate_lists(call.state, call.arguments,
                                             {{select_representation(types), types}},
                                             call.site.max_length * std::ssize(call.arguments));
  }
  if (const Term& last = call.arguments.back();
      call.arguments[0].is_tagged() && call.arguments[0] != make_constant_term(call.graph, kNull) &&
      call.model.is_virtual_pair(last) && call.state.get_fields(last)[0].is_virtual()) {
    // The earlier elements are assumed to be like the new one.
    return get_lists(call).concatenate_lists(
        call.state, call.arguments,
        get_lists(call).get_structure(call.state, call.state.get_fields(last)[0]),
        call.site.max_length);
  }
  Term result = call.arguments.back();
  for (size_t index = call.arguments.size() - 1; index-- > 0;) {
    const std::vector<Term> elements = call.model.get_elements(call.state, call.arguments[index]);
    for (const Term& element : boost::adaptors::reverse(elements))
      result = call.model.make_object(call.state, kPairType, {element, result});
  }
  return result;
}

/// Finds a constant key where the profile always did, with loads that other searches of the list
/// share. Returns nothing if a call is better.
std::optional<Term> load_known_association(IntrinsicCall& call, const Term& key, Term list) {
  constexpr uint32_t kMaxPosition = 12;
  const std::optional<int64_t> bits =
      key.is_tagged() ? call.graph.get_constant(key.get_node()) : std::nullopt;
  if (!bits || !is_symbol(Value::from_bits(*bits)) || !list.is_tagged() ||
      call.graph.is_invariant(list.get_node()) || call.site.searched_entry_count == 0 ||
      call.site.has_varying_position || call.site.last_length > kMaxPosition)
    return std::nullopt;
  for (uint32_t position = 0;; ++position) {
    const Term entry = call.model.load_slot(call.state, list, kPairType, 0);
    const NodeId is_match = call.model.test_identity(
        call.state, key, call.model.load_slot(call.state, entry, kPairType, 0));
    call.graph.add_check(position == call.site.last_length ? is_match
                                                           : call.graph.add_not(is_match));
    if (position == call.site.last_length) return entry;
    list = call.model.load_slot(call.state, list, kPairType, 1);
  }
}

/// Selects among the entries of a `list` of virtual pairs, whose position depends on `key`.
Term select_association(IntrinsicCall& call, const Term& key, const Term& list) {
  constexpr size_t kMaxEntryCount = 12;
  Graph& graph = call.graph;
  const auto is_virtual_pair = [&](const Term& term) { return call.model.is_virtual_pair(term); };
  const std::vector<Term> entries = call.model.get_elements(call.state, list);
  if (!call.model.supports_choices() || entries.size() > kMaxEntryCount ||
      !std::ranges::all_of(entries, is_virtual_pair))
    throw_for_objects("searches a new list for varying keys", {list});
  std::optional<Term> result;
  if (call.site.false_count > 0) result = make_constant_term(graph, kFalse);
  NodeId is_found = result ? Graph::kTrueNode : Graph::kFalseNode;
  for (const Term& entry : boost::adaptors::reverse(entries)) {
    const NodeId is_match =
        call.model.test_identity(call.state, key, call.state.get_fields(entry)[0]);
    is_found = graph.add_or(is_found, is_match);
    if (is_match == Graph::kFalseNode) continue;
    result = !result || is_match == Graph::kTrueNode
                 ? entry
                 : call.model.make_object(call.state, {.layout = VirtualObject::Layout::kChoice},
                                          {Term::make_boolean(is_match), entry, *result});
  }
  if (!result) return make_constant_term(graph, kFalse);
  graph.add_check(is_found);
  return *result;
}

template <const simd::Callback& kCallback>
Term find_association(IntrinsicCall& call) {
  Graph& graph = call.graph;
  Term arguments[] = {call.arguments[0], call.arguments[1]};
  const Term& key = arguments[0];
  Term& list = arguments[1];
  require_single_value(call, list);
  if (const std::optional<Term> entry = load_known_association(call, key, list)) return *entry;
  if (!list.is_virtual()) return search_list<kCallback>(call);
  // All equivalences agree on an immediate value or a symbol.
  const NodeId bits = convert_to_tagged_node(graph, key);
  graph.add_check(
      graph.add_or(graph.add_not(graph.add_or(test_tag(graph, bits, Value::kPairTag),
                                              test_tag(graph, bits, Value::kObjectTag))),
                   test_object_type(graph, bits, kSymbol)));
  if (graph.tape_nodes) graph.add_check(graph.add_not(test_tag(graph, bits, kFloatTag, kFloatTag)));
  if (call.site.has_varying_position && call.model.is_virtual_pair(list) &&
      is_virtual_list(call, list) && !graph.get_constant(bits))
    return select_association(call, key, list);
  if (const auto entry = call.model.find_association(call.state, list, key, call.site.last_length))
    return *entry;
  if (!is_private_list(call, list)) {
    IntrinsicCall rest = call;
    rest.arguments = arguments;
    return search_list<kCallback>(rest);
  }
  NodeId position = graph.add_constant(-1);
  call.model.add_element_loop(
      get_private_length(call, list), call.site.last_length, {&position, 1}, [&](NodeId index) {
        const Term entry = get_lists(call).load_element(call.state, list, index);
        const NodeId is_match = call.model.test_identity(
            call.state, key, call.model.load_slot(call.state, entry, kPairType, 0));
        position = graph.add_select(
            graph.add_and(is_match, graph.add_with_constant(kLess, position, 0)), index, position);
      });
  return get_lists(call).load_element(call.state, list, position);
}

Term get_last_pair(IntrinsicCall& call) {
  Term list = unify_argument(call);
  if (list.is_virtual() && is_virtual_list(call, list)) {
    while (call.state.get_fields(list)[1].is_virtual()) list = call.state.get_fields(list)[1];
    return list;
  }
  if (!is_private_list(call, list)) return search_list<callbacks::kCallUnaryBuiltin>(call);
  return get_lists(call).drop_elements(
      call.state, list, call.graph.add_with_constant(kSubtract, get_private_length(call, list), 1));
}

/// `drop` and `list-tail`.
Term drop_elements(IntrinsicCall& call) {
  Term list = call.arguments[0];
  if (!list.is_virtual()) return search_list<callbacks::kCallBinaryBuiltin>(call);
  NodeId count = convert_to_fixnum_node(call.graph, call.arguments[1]);
  for (size_t step = 0; count != Graph::kFalseNode && !is_private_list(call, list); ++step) {
    if (!call.graph.get_constant(count) || step == kMaxVirtualListLength)
      throw_for_objects("drops a varying count of new pairs", {call.arguments[0]});
    list = call.model.load_slot(call.state, list, kPairType, 1);
    count = call.graph.add_with_constant(kSubtract, count, 1);
  }
  return count == Graph::kFalseNode ? list : get_lists(call).drop_elements(call.state, list, count);
}

Term take_elements(IntrinsicCall& call) {
  if (call.arguments[0].is_virtual() && is_virtual_list(call, call.arguments[0])) {
    const std::vector<Term> elements = call.model.get_elements(call.state, call.arguments[0]);
    const auto count =
        call.graph.get_constant(convert_to_fixnum_node(call.graph, call.arguments[1]));
    if (count && *count >= 0 && *count <= std::ssize(elements))
      return call.model.make_list(call.state, std::span(elements).first(*count));
  }
  const Term list = unify_argument(call);
  if (!is_private_list(call, list)) return call.model.call_builtin(call);
  return get_lists(call).take_elements(call.state, list,
                                       convert_to_fixnum_node(call.graph, call.arguments[1]));
}

/// `list-copy` and `append-reverse`.
template <bool kReverses>
Term copy_list(IntrinsicCall& call) {
  if (const Term list = unify_argument(call); is_private_list(call, list)) {
    const Term reversed = get_lists(call).reverse_list(call.state, list);
    if (!kReverses) return get_lists(call).reverse_list(call.state, reversed);
    if (call.arguments[1] == make_constant_term(call.graph, kNull)) return reversed;
    const Term lists[] = {reversed, call.arguments[1]};
    if (is_private_list(call, lists[1])) {
      IntrinsicCall append = call;
      append.arguments = lists;
      return append_lists(append);
    }
  }
  if (!call.arguments[0].is_virtual() || !is_virtual_list(call, call.arguments[0]))
    return call.model.call_builtin(call);
  std::vector<Term> elements = call.model.get_elements(call.state, call.arguments[0]);
  if (!kReverses) return call.model.make_list(call.state, elements);
  Term list = call.arguments[1];
  require_single_value(call, list);
  for (const Term& element : elements)
    list = call.model.allocate_object(call.state, &call.site, kPairType, {element, list});
  return list;
}

Term make_filled_list(IntrinsicCall& call) {
  if (call.arguments.size() == 1 || !call.arguments[1].is_untagged_number())
    return call.model.call_builtin(call);
  return get_lists(call).tabulate_list(
      call.state, convert_to_fixnum_node(call.graph, call.arguments[0]), call.site,
      [&](NodeId /*index*/) { return call.arguments[1]; });
}

/// Field `kField` of each of the lists in the first argument, which must consist of virtual pairs.
template <size_t kField>
std::vector<Term> load_pair_fields(IntrinsicCall& call, State& state, TypeSet types) {
  std::vector<Term> fields = call.model.get_elements(state, call.arguments[0]);
  Profile::Site site{.types = types};
  for (Term& field : fields) {
    IntrinsicCall load{call.graph, call.model, state, call.builtin, {&field, 1}, site};
    field = load_pair_field<kField>(load);
  }
  return fields;
}

/// `(%get-cdrs lists)`, for `map` and the like over any number of lists.
Term collect_cdrs(IntrinsicCall& call) {
  if (!is_virtual_list(call, call.arguments[0])) return call.model.call_builtin(call);
  return call.model.make_list(call.state, load_pair_fields<1>(call, call.state, kOtherType));
}

/// `(%get-cars lists tail)`. The profile says whether the first list has ended at this call, which
/// is inlined once for each element.
Term collect_cars(IntrinsicCall& call) {
  const uint64_t end_count = call.site.false_count;
  if (!is_virtual_list(call, call.arguments[0]) || !call.arguments[0].is_virtual() ||
      call.site.count == 0 || (end_count != 0 && end_count != call.site.count))
    return call.model.call_builtin(call);
  if (end_count != 0) {
    call.graph.add_check(call.model.test_identity(call.state,
                                                  call.state.get_fields(call.arguments[0])[0],
                                                  make_constant_term(call.graph, kNull)));
    return make_constant_term(call.graph, kFalse);
  }
  const std::vector<Term> heads = load_pair_fields<0>(
      call, call.state,
      call.site.argument_types.empty() ? kOtherType : call.site.argument_types[0]);
  Term list = call.arguments[1];
  for (const Term& head : boost::adaptors::reverse(heads))
    list = call.model.allocate_object(call.state, &call.site, kPairType, {head, list});
  return list;
}

// Procedures on any sequence of numbers.

/// As unify_argument, but also copies a list of virtual pairs whose elements are floats.
Term pack_argument(IntrinsicCall& call, size_t position) {
  const Term list = unify_argument(call, position);
  if (!call.model.is_virtual_pair(list) || !is_virtual_list(call, list) || call.graph.tape_nodes)
    return list;
  const std::vector<Term> elements = call.model.get_elements(call.state, list);
  if (!std::ranges::all_of(elements, &Term::is_float)) return list;
  return get_lists(call).concatenate_lists(
      call.state, {&list, 1}, {{Representation::kFloat, kFloatTypes}}, std::ssize(elements));
}

/// A vector, an f64vector or a private list.
class Sequence {
 public:
  Sequence(IntrinsicCall& call, size_t position, ObjectType type)
      : call_(call),
        term_(pack_argument(call, position)),
        type_(select_type(call, type, position)) {
    if (type == kPairType ? !is_private_list(call, term_)
                          : type != kVector && !is_float_vector(type)) {
      throw Unsupported{"calls " + std::string(call.builtin.get_name()) +
                        " on a short or existing list"};
    }
    if (type == kVector && term_.is_tagged() && call.site.reads_non_floats) {
      throw Unsupported{"calls " + std::string(call.builtin.get_name()) +
                        " on a vector with other elements than floats"};
    }
    length = call.model.get_length(call.state, term_, type_);
  }
  /// Argument `position`, with the type that the profile saw.
  Sequence(IntrinsicCall& call, size_t position)
      : Sequence(call, position, call.site.sequence_types[position]) {}

  Term load_element(NodeId index) const {
    if (type_ == kPairType) return get_lists(call_).load_element(call_.state, term_, index);
    return untag_number(call_.graph,
                        call_.model.load_field(call_.state, term_, type_, index, kFloatTypes));
  }

  NodeId length;

 private:
  IntrinsicCall& call_;
  Term term_;
  ObjectType type_;
};

template <ObjectType kSource, ObjectType kDestination>
Term convert_sequence(IntrinsicCall& call) {
  Graph& graph = call.graph;
  // A lane call copies a long part of an existing vector faster.
  constexpr uint32_t kMaxSliceLength = 300;
  const bool is_slice = !call.arguments[0].is_virtual() && call.arguments.size() > 1;
  if (kSource == kPairType ||
      (is_slice && (call.site.last_length > kMaxSliceLength || graph.tape_nodes)))
    require_whole_array(call);
  const Sequence source(call, 0, kSource);
  const auto get_bound = [&](size_t position, NodeId fallback, NodeId limit) {
    if (position >= call.arguments.size()) return fallback;
    const NodeId bound = convert_to_fixnum_node(graph, call.arguments[position]);
    graph.add_check(graph.add_not(graph.add_node(kLessUnsigned, limit, bound)));
    return bound;
  };
  const NodeId end = get_bound(2, source.length, source.length);
  const NodeId start = get_bound(1, Graph::kFalseNode, end);
  // A sliding window then has the same length in all lanes.
  const NodeId length = LinearSum(graph, end, start).build_node(graph);
  const auto get_element = [&](NodeId index) {
    return source.load_element(graph.add_node(kAdd, index, start));
  };
  if (kDestination == kPairType)
    return get_lists(call).tabulate_list(call.state, length, call.site, get_element);
  const Term array = make_float_array(call, kDestination, length);
  call.model.objects[array.index].is_slice = is_slice;
  store_elements(call, array, kDestination, length, get_element);
  return array;
}

template <ObjectType kType>
Term overwrite_array(IntrinsicCall& call) {
  require_whole_array(call);
  call.graph.add_check(call.model.test_identity(call.state, call.arguments[1], Term{}));
  const Sequence source(call, 2, kType);
  store_elements(call, call.arguments[0], select_type(call, kType), source.length,
                 [&](NodeId index) { return source.load_element(index); });
  return make_constant_term(call.graph, kUnspecified);
}

/// The built-in procedure handles an infinity or a NaN.
Term check_finite(Graph& graph, NodeId number) {
  graph.add_check(test_magnitude(graph, number, std::numeric_limits<double>::infinity()));
  return Term::make_float(number);
}

/// With the operations of sum_in_order in data/statistics.cpp.
NodeId sum_in_order(IntrinsicCall& call, const Sequence& sample, const auto& compute_term) {
  Graph& graph = call.graph;
  const auto add = [&](NodeId a, NodeId b) { return graph.add_node(kFloatAdd, a, b); };
  const auto subtract = [&](NodeId a, NodeId b) { return graph.add_node(kFloatSubtract, a, b); };
  std::array<NodeId, 2> sums{};
  NodeId& sum = sums[0];
  NodeId& error = sums[1];
  call.model.add_element_loop(sample.length, call.site.last_length, sums, [&](NodeId index) {
    const NodeId term = compute_term(convert_to_float_node(graph, sample.load_element(index)));
    const NodeId previous = std::exchange(sum, add(sum, term));
    const NodeId rounded = subtract(sum, previous);
    error = add(error, add(subtract(previous, subtract(sum, rounded)), subtract(term, rounded)));
  });
  return add(sum, error);
}

Term divide_sum(Graph& graph, NodeId sum, NodeId count) {
  return check_finite(graph,
                      graph.add_node(kFloatDivide, sum, graph.add_node(kIntegerToFloat, count)));
}

Term compute_mean(IntrinsicCall& call) {
  const Sequence sample(call, 0);
  return divide_sum(call.graph, sum_in_order(call, sample, std::identity()), sample.length);
}

template <bool kTakesRoot>
Term compute_variance(IntrinsicCall& call) {
  if (!call.arguments[0].is_virtual() || call.graph.tape_nodes)
    return call.model.call_builtin(call);
  Graph& graph = call.graph;
  const Sequence sample(call, 0);
  const NodeId mean =
      divide_sum(graph, sum_in_order(call, sample, std::identity()), sample.length).get_node();
  const NodeId sum = sum_in_order(call, sample, [&](NodeId value) {
    const NodeId deviation = graph.add_node(kFloatSubtract, value, mean);
    return graph.add_node(kFloatMultiply, deviation, deviation);
  });
  const Term variance =
      divide_sum(graph, sum, graph.add_with_constant(kSubtract, sample.length, 1));
  return kTakesRoot ? Term::make_float(graph.add_node(kSqrt, variance.get_node())) : variance;
}

/// With the operations of alate::compute_dot_product.
Term compute_dot_product(IntrinsicCall& call) {
  constexpr int kBlockBits = 3;
  Graph& graph = call.graph;
  const Sequence left(call, 0);
  const Sequence right(call, 1);
  graph.add_check(graph.add_node(kEqual, left.length, right.length));
  const auto add_product = [&](NodeId& sum, NodeId index) {
    const Term product =
        combine_numbers(graph, kFloatMultiply, left.load_element(index), right.load_element(index));
    if (!product.is_float()) throw Unsupported{"calls dot-product on exact numbers"};
    sum = graph.add_node(kFloatAdd, sum, product.get_node());
  };
  const NodeId block_count = graph.add_with_constant(kShiftRight, left.length, kBlockBits);
  std::array<NodeId, 1 << kBlockBits> sums{};
  call.model.add_element_loop(
      block_count, call.site.last_length / sums.size(), sums, [&](NodeId block) {
        const NodeId first = graph.add_with_constant(kShiftLeft, block, kBlockBits);
        for (size_t lane = 0; lane < sums.size(); ++lane)
          add_product(sums[lane], graph.add_with_constant(kAdd, first, lane));
      });
  NodeId total = Graph::kFalseNode;
  for (const NodeId sum : sums) total = graph.add_node(kFloatAdd, total, sum);
  const NodeId first = graph.add_with_constant(kShiftLeft, block_count, kBlockBits);
  call.model.add_element_loop(
      graph.add_node(kSubtract, left.length, first), call.site.last_length % sums.size(),
      {&total, 1}, [&](NodeId index) { add_product(total, graph.add_node(kAdd, first, index)); });
  return check_finite(graph, total);
}

constexpr Intrinsic kSequenceIntrinsics[] = {
    {"car", load_pair_field<0>},
    {"cdr", load_pair_field<1>},
    {"iota", make_progression},
    {"append", append_lists},
    {"list?", test_list},
    {"%check-finite-list", check_finite_list},
    {"last-pair", get_last_pair},
    {"drop", drop_elements},
    {"list-tail", drop_elements},
    {"take", take_elements},
    {"list-copy", copy_list<false>},
    {"append-reverse", copy_list<true>},
    {"make-list", make_filled_list},
    {"%get-cars", collect_cars},
    {"%get-cdrs", collect_cdrs},
    {"list", make_list, true},
    {"cons*", prepend_elements, true},
    {"reverse", reverse_list},
    {"length", get_list_length},
    {"list-ref", get_list_element},
    {"memq", search_list<callbacks::kCallBinaryBuiltin>},
    {"memv", search_list<callbacks::kCallBinaryBuiltin>},
    {"assq", find_association<callbacks::kCallBinaryBuiltin>},
    {"assv", find_association<callbacks::kCallBinaryBuiltin>},
    {"%member", search_list<callbacks::kCallWithAtomicKey>},
    {"%assoc", find_association<callbacks::kCallWithAtomicKey>},
    {"vector", make_array_of_arguments<kVector>},
    {"make-vector", make_filled_array<kVector>},
    {"vector-length", get_length<kVector>},
    {"vector-ref", load_element<kVector>},
    {"vector-set!", store_element<kVector>},
    {"f64vector", make_array_of_arguments<kF64Vector>},
    {"make-f64vector", make_filled_array<kF64Vector>},
    {"f64vector-length", get_length<kF64Vector>},
    {"f64vector-ref", load_element<kF64Vector>},
    {"f64vector-set!", store_element<kF64Vector>},
    {"vector-copy", convert_sequence<kVector, kVector>},
    {"vector-copy!", overwrite_array<kVector>},
    {"vector-fill!", fill_array<kVector>},
    {"f64vector-copy", convert_sequence<kF64Vector, kF64Vector>},
    {"f64vector-copy!", overwrite_array<kF64Vector>},
    {"f64vector-fill!", fill_array<kF64Vector>},
    {"list->vector", convert_sequence<kPairType, kVector>},
    {"list->f64vector", convert_sequence<kPairType, kF64Vector>},
    {"vector->list", convert_sequence<kVector, kPairType>},
    {"vector->f64vector", convert_sequence<kVector, kF64Vector>},
    {"f64vector->list", convert_sequence<kF64Vector, kPairType>},
    {"f64vector->vector", convert_sequence<kF64Vector, kVector>},
    {"mean", compute_mean},
    {"variance", compute_variance<false>},
    {"standard-deviation", compute_variance<true>},
    {"dot-product", compute_dot_product},
};

}  // namespace

std::span<const Intrinsic> get_sequence_intrinsics() { return kSequenceIntrinsics; }

}  // namespace alate::loops

// The intrinsics that are not arithmetic.
#include "loops/intrinsics.h"

#include "loops/callbacks.h"
#include "value/symbol.h"

namespace alate::loops {
namespace {

using enum ObjectType;

/// For a procedure of one or two arguments that returns no new mutable object.
template <const simd::Callback& kCallback>
Term call_in_each_lane(IntrinsicCall& call) {
  return add_callback(call.graph, kCallback, call.site.types,
                      convert_to_tagged_node(call.graph, call.arguments.front()),
                      convert_to_tagged_node(call.graph, call.arguments.back()),
                      call.graph.add_constant(reinterpret_cast<int64_t>(&call.builtin)));
}

template <const simd::Callback& kCallback>
Term search_list(IntrinsicCall& call) {
  call.model.has_list_search = true;
  return call_in_each_lane<kCallback>(call);
}

Term search_table(IntrinsicCall& call) {
  Graph& graph = call.graph;
  Term result = add_callback(graph, callbacks::kFindTableValue, call.site.types,
                             convert_to_tagged_node(graph, call.arguments[0]),
                             convert_to_tagged_node(graph, call.arguments[1]));
  result.nodes[0] = graph.add_select(
      graph.add_with_constant(Operation::kEqual, result.get_node(), kAbsent.get_bits()),
      convert_to_tagged_node(graph, call.arguments[2]), result.get_node());
  return result;
}

Term get_default_generator(IntrinsicCall& call) {
  const Value key = intern_permanent_symbol(call.builtin.get_name());
  return add_callback(call.graph, callbacks::kFindProcessLocal, kOtherType,
                      call.graph.add_constant(key.get_bits()));
}

// Tests.

template <ObjectType kType>
Term test_type(IntrinsicCall& call) {
  return Term::make_boolean(call.model.test_type(call.state, call.arguments[0], kType));
}

Term test_number(IntrinsicCall& call) {
  const Term& term = call.arguments[0];
  if (term.is_tagged() && (term.types & kOtherType) != 0)
    return call_in_each_lane<callbacks::kCallUnaryBuiltin>(call);
  untag_number(call.graph, term);
  return Term::make_boolean(Graph::kTrueNode);
}

Term test_false(IntrinsicCall& call) {
  return Term::make_boolean(
      call.graph.add_not(call.model.test_truth(call.state, call.arguments[0])));
}

Term test_null(IntrinsicCall& call) {
  return Term::make_boolean(call.model.test_identity(call.state, call.arguments[0],
                                                     make_constant_term(call.graph, kNull)));
}

Term test_identity(IntrinsicCall& call) {
  return Term::make_boolean(
      call.model.test_identity(call.state, call.arguments[0], call.arguments[1]));
}

template <const simd::Callback& kCallback>
Term test_equivalence(IntrinsicCall& call) {
  const auto has_only_identity = [&](const Term& term) {
    if (!term.is_tagged())
      return term.is_fixnum() || term.representation == Representation::kBoolean;
    const std::optional<int64_t> bits = call.graph.get_constant(term.get_node());
    return bits && (!Value::from_bits(*bits).is_pointer() || is_symbol(Value::from_bits(*bits)));
  };
  if (std::ranges::any_of(call.arguments, has_only_identity)) return test_identity(call);
  return call_in_each_lane<kCallback>(call);
}

Term compare_strings(IntrinsicCall& call) {
  if (call.arguments.size() != 2) throw Unsupported{"calls string=? with other than two arguments"};
  return call_in_each_lane<callbacks::kCallBinaryBuiltin>(call);
}

Term test_record_type(IntrinsicCall& call) {
  Graph& graph = call.graph;
  const Term& record = call.arguments[0];
  const NodeId expected = convert_to_tagged_node(graph, call.arguments[1]);
  graph.add_check(test_object_type(graph, expected, kRecordType));
  return Term::make_boolean(call.model.test_first_slot(call.state, record, kRecord, expected));
}

Term test_shared_cell(IntrinsicCall& call) {
  return Term::make_boolean(call.graph.add_or(test_type<kSharedBox>(call).get_node(),
                                              test_type<kSharedVariable>(call).get_node()));
}

// Objects.

template <ObjectType kType>
Term make_object(IntrinsicCall& call) {
  if (kType == kMultipleValues && call.arguments.size() == 1) return call.arguments[0];
  return call.model.make_object(call.state, kType, {call.arguments.begin(), call.arguments.end()});
}

template <ObjectType kType, size_t kIndex>
Term load_field(IntrinsicCall& call) {
  return call.model.load_slot(call.state, call.arguments[0], kType, kIndex, call.site.types);
}

template <ObjectType kType>
Term load_cell(IntrinsicCall& call) {
  return call.model.load_cell(call.state, call.arguments[0], kType, call.site);
}

template <ObjectType kType, size_t kIndex>
Term store_field(IntrinsicCall& call) {
  call.model.store_field(call.state, call.arguments[0], kType, call.graph.add_constant(kIndex),
                         call.arguments[1]);
  return make_constant_term(call.graph, kUnspecified);
}

template <ObjectType kType>
Term get_length(IntrinsicCall& call) {
  return Term::make_fixnum(call.model.get_length(call.state, call.arguments[0], kType));
}

template <ObjectType kType>
Term load_element(IntrinsicCall& call) {
  return call.model.load_field(call.state, call.arguments[0], kType,
                               convert_to_fixnum_node(call.graph, call.arguments[1]),
                               call.site.types);
}

template <ObjectType kType>
Term store_element(IntrinsicCall& call) {
  Term content = call.arguments[2];
  if (content.is_float()) content.types |= call.site.types & kBoxedFloatType;
  call.model.store_field(call.state, call.arguments[0], kType,
                         convert_to_fixnum_node(call.graph, call.arguments[1]), content);
  return make_constant_term(call.graph, kUnspecified);
}

template <ObjectType kType>
Term make_filled_array(IntrinsicCall& call) {
  Graph& graph = call.graph;
  Term fill = call.arguments.size() == 2 ? call.arguments[1] : Term{};
  if (kType == kF64Vector) fill = Term::make_float(convert_to_float_node(graph, fill));
  if (fill.types == kImmediateFloatType) fill = untag_number(graph, fill);
  if (!fill.has_nodes()) throw Unsupported{"fills a new vector with values other than floats"};
  const NodeId length = convert_to_fixnum_node(graph, call.arguments[0]);
  const Term array =
      call.model.make_private_array(call.state, kType, length, call.site.max_length, fill);
  call.model.add_element_loop(length, [&](NodeId index) {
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
  const auto is_float = [](const Term& term) { return term.types == kImmediateFloatType; };
  if (kType == kVector && !std::ranges::all_of(call.arguments, is_float))
    return make_object<kVector>(call);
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
  if (!array.is_virtual() ||
      call.model.objects[array.index].layout != VirtualObject::Layout::kPrivateArray) {
    throw Unsupported{"calls " + std::string(call.builtin.get_name()) + " on an existing vector"};
  }
  call.model.get_length(call.state, array, type);
  call.model.add_element_loop(count, [&](NodeId index) {
    call.model.store_field(call.state, array, type, index, get_element(index));
  });
}

void copy_elements(IntrinsicCall& call, ObjectType type, const Term& source,
                   const Term& destination) {
  require_whole_array(call);
  store_elements(call, destination, type, call.model.get_length(call.state, source, type),
                 [&](NodeId index) {
                   return call.model.load_field(call.state, source, type, index, kFloatTypes);
                 });
}

template <ObjectType kType>
Term copy_array(IntrinsicCall& call) {
  const Term copy = make_float_array(call, kType, get_length<kType>(call).get_node());
  copy_elements(call, kType, call.arguments[0], copy);
  return copy;
}

template <ObjectType kType>
Term overwrite_array(IntrinsicCall& call) {
  call.graph.add_check(call.model.test_identity(call.state, call.arguments[1], Term{}));
  copy_elements(call, kType, call.arguments[2], call.arguments[0]);
  return make_constant_term(call.graph, kUnspecified);
}

template <ObjectType kType>
Term fill_array(IntrinsicCall& call) {
  require_whole_array(call);
  const Term fill = untag_number(call.graph, call.arguments[1]);
  store_elements(call, call.arguments[0], kType, get_length<kType>(call).get_node(),
                 [&](NodeId /*index*/) { return fill; });
  return make_constant_term(call.graph, kUnspecified);
}

Term make_list(IntrinsicCall& call) { return call.model.make_list(call.state, call.arguments); }

Term reverse_list(IntrinsicCall& call) {
  std::vector<Term> elements = call.model.get_elements(call.state, call.arguments[0]);
  std::ranges::reverse(elements);
  return call.model.make_list(call.state, elements);
}

Term get_list_length(IntrinsicCall& call) {
  if (!call.arguments[0].is_virtual()) return search_list<callbacks::kCallUnaryBuiltin>(call);
  return Term::make_fixnum(
      call.graph.add_constant(call.model.get_elements(call.state, call.arguments[0]).size()));
}

Term get_list_element(IntrinsicCall& call) {
  if (!call.arguments[0].is_virtual()) return search_list<callbacks::kCallBinaryBuiltin>(call);
  const Term vector = call.model.make_object(
      call.state, kVector, call.model.get_elements(call.state, call.arguments[0]));
  return call.model.load_field(call.state, vector, kVector,
                               convert_to_fixnum_node(call.graph, call.arguments[1]),
                               call.site.types);
}

std::vector<Term> spread_values(IntrinsicCall& call) {
  const Term& values = call.arguments[0];
  const NodeId is_multiple = test_type<kMultipleValues>(call).get_node();
  if (is_multiple == Graph::kTrueNode &&
      call.model.objects[values.index].layout == VirtualObject::Layout::kSlots) {
    return call.state.get_fields(values);
  }
  call.graph.add_check(call.graph.add_not(is_multiple));
  return {values};
}

Term convert_values_to_list(IntrinsicCall& call) {
  return call.model.make_list(call.state, spread_values(call));
}

Term select_value(IntrinsicCall& call) {
  const Term vector = call.model.make_object(call.state, kVector, spread_values(call));
  call.graph.add_check(call.graph.add_node(Operation::kEqual,
                                           call.model.get_length(call.state, vector, kVector),
                                           convert_to_fixnum_node(call.graph, call.arguments[1])));
  return call.model.load_field(call.state, vector, kVector,
                               convert_to_fixnum_node(call.graph, call.arguments[2]),
                               call.site.types);
}

Term require_cell(IntrinsicCall& call) {
  call.graph.add_check(test_type<kVariable>(call).get_node());
  return make_constant_term(call.graph, kUnspecified);
}

Term read_holder(IntrinsicCall& call) {
  const Term content = call.model.load_slot(call.state, call.arguments[0], kPairType, 0);
  return call.model.load_slot(call.state, content, kPairType, 0, call.site.types);
}

/// A compiled loop reads no shared cell, so its own read sets are empty.
Term join_read_sets(IntrinsicCall& call) {
  if (call.arguments[1] == make_constant_term(call.graph, kNull)) return call.arguments[0];
  call.graph.add_check(test_null(call).get_node());
  return call.arguments[1];
}

constexpr Intrinsic kObjectIntrinsics[] = {
    {"not", test_false},
    {"null?", test_null},
    {"eq?", test_identity},
    {"eqv?", test_equivalence<callbacks::kCallBinaryBuiltin>},
    {"equal?", test_equivalence<callbacks::kCallWithAtomicKey>},
    {"number?", test_number},
    {"real?", test_number},
    {"pair?", test_type<kPairType>},
    {"symbol?", test_type<kSymbol>},
    {"string?", test_type<kString>},
    {"vector?", test_type<kVector>},
    {"f64vector?", test_type<kF64Vector>},
    {"procedure?", call_in_each_lane<callbacks::kCallUnaryBuiltin>},
    {"%record?", test_record_type},
    {"%unshared-variable?", test_type<kVariable>},
    {"%shared-cell?", test_shared_cell},
    {"cons", make_object<kPairType>},
    {"car", load_field<kPairType, 0>},
    {"cdr", load_field<kPairType, 1>},
    {"set-car!", store_field<kPairType, 0>, Effect::kWritesObject},
    {"set-cdr!", store_field<kPairType, 1>, Effect::kWritesObject},
    {"list", make_list},
    {"reverse", reverse_list},
    {"length", get_list_length},
    {"list-ref", get_list_element},
    {"memq", search_list<callbacks::kCallBinaryBuiltin>},
    {"memv", search_list<callbacks::kCallBinaryBuiltin>},
    {"assq", search_list<callbacks::kCallBinaryBuiltin>},
    {"assv", search_list<callbacks::kCallBinaryBuiltin>},
    {"%member", search_list<callbacks::kCallWithAtomicKey>},
    {"%assoc", search_list<callbacks::kCallWithAtomicKey>},
    {"%hash-table-ref", search_table},
    {"vector", make_array_of_arguments<kVector>},
    {"make-vector", make_filled_array<kVector>, Effect::kAllocatesArray},
    {"vector-length", get_length<kVector>},
    {"vector-ref", load_element<kVector>},
    {"vector-set!", store_element<kVector>, Effect::kWritesElement},
    {"f64vector", make_array_of_arguments<kF64Vector>},
    {"make-f64vector", make_filled_array<kF64Vector>, Effect::kAllocatesArray},
    {"f64vector-length", get_length<kF64Vector>},
    {"f64vector-ref", load_element<kF64Vector>},
    {"f64vector-set!", store_element<kF64Vector>, Effect::kWritesElement},
    {"vector-copy", copy_array<kVector>, Effect::kCopiesArray},
    {"vector-copy!", overwrite_array<kVector>, Effect::kWritesObject},
    {"vector-fill!", fill_array<kVector>, Effect::kWritesObject},
    {"f64vector-copy", copy_array<kF64Vector>, Effect::kCopiesArray},
    {"f64vector-copy!", overwrite_array<kF64Vector>, Effect::kWritesObject},
    {"f64vector-fill!", fill_array<kF64Vector>, Effect::kWritesObject},
    {"string=?", compare_strings},
    {"box", make_object<kBox>},
    {"unbox", load_cell<kBox>, Effect::kReadsCell},
    {"set-box!", store_field<kBox, 0>, Effect::kWritesObject},
    {"%variable-ref", load_cell<kVariable>, Effect::kReadsCell},
    {"%variable-set!", store_field<kVariable, 0>, Effect::kWritesObject},
    {"%require-cell", require_cell},
    {"%holder-ref", read_holder},
    {"%join-reads", join_read_sets},
    {"values", make_object<kMultipleValues>},
    {"%values->list", convert_values_to_list},
    {"%values-ref", select_value},
    {"%default-rng", get_default_generator},
};

}  // namespace

const Intrinsic* find_intrinsic(const Builtin& builtin) {
  using Table = boost::unordered_flat_map<const Builtin*, const Intrinsic*>;
  static const Table* const table = [] {
    auto* result = new Table;
    for (const auto intrinsics :
         {get_number_intrinsics(), std::span<const Intrinsic>(kObjectIntrinsics)}) {
      for (const Intrinsic& intrinsic : intrinsics)
        result->emplace(find_builtin(intrinsic.name), &intrinsic);
    }
    return result;
  }();
  const auto found = table->find(&builtin);
  return found == table->end() ? nullptr : found->second;
}

}  // namespace alate::loops

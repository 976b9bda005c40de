// The intrinsics for tests, cells, multiple values and tables.
#include "loops/intrinsics/intrinsics.h"

#include "loops/intrinsics/callbacks.h"
#include "loops/intrinsics/numeric_vectors.h"
#include "value/symbol.h"

namespace alate::loops {
namespace {

using enum ObjectType;

/// The operands are the first argument, `second` and the constant `third`.
Term add_reading_callback(IntrinsicCall& call, simd::Callback callback, const Term& second,
                          uint64_t third, bool reads_pairs) {
  Graph& graph = call.graph;
  return call.model.add_reading_callback(
      callback,
      {convert_to_tagged_node(graph, call.arguments.front()), convert_to_tagged_node(graph, second),
       graph.add_constant(static_cast<int64_t>(third))},
      reads_pairs, call.site.types);
}

template <const simd::Callback& kCallback>
Term call_in_each_lane(IntrinsicCall& call) {
  return add_builtin_callback(call, kCallback, /*reads_pairs=*/false);
}

Term search_table(IntrinsicCall& call) {
  Graph& graph = call.graph;
  Term result = add_reading_callback(call, callbacks::kFindTableValue, call.arguments[1],
                                     Value::from_boolean(call.site.has_list_key).get_bits(),
                                     call.site.has_list_key);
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

Term relink_procedure(IntrinsicCall& call) {
  return add_callback(call.graph, callbacks::kFindRelinkedStub, kOtherType,
                      convert_to_tagged_node(call.graph, call.arguments[0]));
}

// Tests.

template <ObjectType kType>
Term test_type(IntrinsicCall& call) {
  return Term::make_boolean(call.model.test_type(call.state, call.arguments[0], kType));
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
    if (term.is_float()) {
      const std::optional<int64_t> number = call.graph.get_constant(term.get_node());
      return number && !call.graph.tape_nodes &&
             Value::encode_float(std::bit_cast<double>(*number)).is_immediate_float();
    }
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

Term make_record(IntrinsicCall& call) {
  const NodeId type = convert_to_tagged_node(call.graph, call.arguments[0]);
  call.graph.add_check(test_object_type(call.graph, type, kRecordType));
  return call.model.allocate_object(call.state, &call.site, kRecord,
                                    {call.arguments.begin(), call.arguments.end()});
}

template <bool kIsExact>
Term test_record_type(IntrinsicCall& call) {
  Graph& graph = call.graph;
  const Term& record = call.arguments[0];
  const NodeId expected = convert_to_tagged_node(graph, call.arguments[1]);
  graph.add_check(test_object_type(graph, expected, kRecordType));
  return Term::make_boolean(kIsExact
                                ? call.model.test_first_slot(call.state, record, kRecord, expected)
                                : call.model.test_record_forms(call.state, record, expected));
}

// Objects.

template <ObjectType kType>
Term make_object(IntrinsicCall& call) {
  if (kType == kMultipleValues && call.arguments.size() == 1) return call.arguments[0];
  return call.model.allocate_object(call.state, &call.site, kType,
                                    {call.arguments.begin(), call.arguments.end()});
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

/// A vectorized loop does not maintain Header::kReadFlag.
Term skip_call(IntrinsicCall& call) { return make_constant_term(call.graph, kUnspecified); }

std::vector<Term> spread_values(IntrinsicCall& call) {
  const Term& values = call.arguments[0];
  require_single_value(call, values);
  const NodeId is_multiple = test_type<kMultipleValues>(call).get_node();
  if (is_multiple == Graph::kTrueNode &&
      call.model.objects[values.index].layout == VirtualObject::Layout::kSlots) {
    return call.state.get_fields(values);
  }
  if (call.site.spreads_values && values.is_tagged())
    throw Unsupported{"receives multiple values that are in memory"};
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

template <size_t kIndex>
Term load_parameter_field(IntrinsicCall& call) {
  return call.model.load_slot(call.state, call.arguments[0], kParameter, kIndex);
}

Term require_cell(IntrinsicCall& call) {
  call.graph.add_check(test_type<kVariable>(call).get_node());
  return make_constant_term(call.graph, kUnspecified);
}

Term read_holder(IntrinsicCall& call) {
  const Term content = call.model.load_slot(call.state, call.arguments[0], kPairType, 0);
  return call.model.load_slot(call.state, content, kPairType, 0, call.site.types);
}

/// Only a continuation in the shared space has an original.
Term find_original_continuation(IntrinsicCall& call) {
  require_single_value(call, call.arguments[0]);
  if (!call.arguments[0].is_virtual()) throw Unsupported{"resumes a continuation in memory"};
  return make_constant_term(call.graph, kFalse);
}

/// The read sets of a compiled loop are empty: see the translation of Opcode::kIsEq.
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
    {"%make-record", make_record, true},
    {"%record?", test_record_type<false>},
    {"%unqualified-record?", test_record_type<true>},
    {"cons", make_object<kPairType>, true},
    {"set-car!", store_field<kPairType, 0>},
    {"set-cdr!", store_field<kPairType, 1>},
    {"%hash-table-ref", search_table},
    {"string=?", compare_strings},
    {"box", make_object<kBox>, true},
    {"unbox", load_cell<kBox>},
    {"set-box!", store_field<kBox, 0>},
    {"%variable-ref", load_cell<kVariable>},
    {"%variable-load", load_cell<kVariable>},
    {"%begin-read-interval", skip_call},
    {"%end-read-interval", skip_call},
    {"%clear-box-read-flag", skip_call},
    {"%clear-variable-read-flag", skip_call},
    {"%variable-set!", store_field<kVariable, 0>},
    {"%parameter-key", load_parameter_field<0>},
    {"%parameter-converter", load_parameter_field<2>},
    {"%require-cell", require_cell},
    {"%holder-ref", read_holder},
    {"%find-original-continuation", find_original_continuation},
    {"%join-reads", join_read_sets},
    {"values", make_object<kMultipleValues>},
    {"%values->list", convert_values_to_list},
    {"%values-ref", select_value},
    {"%default-rng", get_default_generator},
    {"%relink-procedure", relink_procedure},
};

}  // namespace

Term add_builtin_callback(IntrinsicCall& call, simd::Callback callback, bool reads_pairs) {
  return add_reading_callback(call, callback, call.arguments.back(),
                              reinterpret_cast<uint64_t>(&call.builtin), reads_pairs);
}

void require_single_value(const IntrinsicCall& call, const Term& term) {
  require_inspectable(term);
  if (call.model.has_layout(term, VirtualObject::Layout::kChoice))
    throw_for_objects("uses an object whose structure depends on a branch", {term});
}

const Intrinsic* find_intrinsic(const Builtin& builtin) {
  using Table = boost::unordered_flat_map<const Builtin*, const Intrinsic*>;
  static const Table* const table = [] {
    auto* result = new Table;
    for (const auto intrinsics :
         {get_number_intrinsics(), get_sequence_intrinsics(), get_type_intrinsics(),
          get_numeric_vector_intrinsics(), std::span<const Intrinsic>(kObjectIntrinsics)}) {
      for (const Intrinsic& intrinsic : intrinsics)
        result->emplace(find_builtin(intrinsic.name), &intrinsic);
    }
    return result;
  }();
  const auto found = table->find(&builtin);
  return found == table->end() ? nullptr : found->second;
}

}  // namespace alate::loops

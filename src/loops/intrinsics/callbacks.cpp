#include "loops/intrinsics/callbacks.h"

#include "codec/segments/stub_insertion.h"
#include "compiler/top_level/relinking.h"
#include "data/hash_table.h"
#include "value/symbol.h"
#include "vm/procedure_call.h"

namespace alate::loops {
namespace {

using Operands = std::array<Value, 3>;

template <Value (*kFunction)(CallContext&, const Operands&)>
uint64_t adapt_function(void* context, uint64_t a, uint64_t b, uint64_t c) {
  return kFunction(*static_cast<CallContext*>(context),
                   {Value::from_bits(a), Value::from_bits(b), Value::from_bits(c)})
      .get_bits();
}

template <size_t kArgumentCount>
Value call_builtin(CallContext& call, const Operands& operands) {
  // Compiled code does not poll, and its estimates do not know the length of a searched list.
  constexpr int64_t kMaxFuelDeficit = 1'000'000;
  if (call.get_heap().registers.fuel < -kMaxFuelDeficit) return kSignal;
  return std::bit_cast<const Builtin*>(operands[2])
      ->entry.function(call, operands.data(), kArgumentCount);
}

Value call_with_atomic_key(CallContext& call, const Operands& operands) {
  return is_atomic_key(operands[0]) ? call_builtin<2>(call, operands) : kSignal;
}

Value find_table_value(CallContext& call, const Operands& operands) {
  const HashTableRef table(operands[0]);
  if (!is_supported_table_access(table, operands[1], !operands[2].is_false())) return kSignal;
  try {
    return table.find_value(call.get_heap(), operands[1]);
  } catch (...) {  // The scalar tier raises it again, also if the process has been killed.
    return kSignal;
  }
}

Value find_parameter_value(CallContext& call, const Operands& operands) {
  return ParameterRef::matches(operands[0]) ? get_parameter_value(call, ParameterRef(operands[0]))
                                            : kSignal;
}

Value find_process_local(CallContext& call, const Operands& operands) {
  const Value content = call.get_process_local(operands[0]);
  return content.is_false() ? kSignal : content;
}

Value find_relinked_procedure(CallContext& call, const Operands& operands) {
  const StubRef stub(operands[0]);
  if (!StubRef::matches(stub) || !stub.get_target().is_closure()) return kSignal;
  const Value known = call.get_process_local(KnownDefinitions::get_local_key());
  if (known.is_false() || !is_active_stub(stub)) return stub.get_target();
  const Value procedure = find_relinked_stub(call.get_heap(), KnownDefinitions(known), stub);
  return procedure == kAbsent ? kSignal : procedure;
}

Value get_dynamic_register(CallContext& call, const Operands& operands) {
  return call.get_dynamic(static_cast<DynamicRegister>(operands[0].get_fixnum()));
}

Value test_code_structure(CallContext& /*call*/, const Operands& operands) {
  return Value::from_boolean(
      Code::matches(operands[0]) &&
      has_same_structure(Code::from_value(operands[0]), Code::from_value(operands[1])));
}

Value get_code_constant(CallContext& /*call*/, const Operands& operands) {
  if (!Code::matches(operands[0])) return kSignal;
  const auto& constants = Code::from_value(operands[0]).get_definition().constants;
  const int64_t index = operands[1].get_fixnum();
  return index < std::ssize(constants) ? constants[index] : kSignal;
}

Value get_code_child(CallContext& /*call*/, const Operands& operands) {
  if (!Code::matches(operands[0])) return kSignal;
  const auto& children = Code::from_value(operands[0]).get_definition().children;
  const int64_t index = operands[1].get_fixnum();
  return index < std::ssize(children) ? children[index]->get_value() : kSignal;
}

}  // namespace

Term add_callback(Graph& graph, simd::Callback callback, TypeSet types, NodeId a, NodeId b,
                  NodeId c) {
  const NodeId result = graph.add_node({.opcode = Operation::kCall,
                                        .operands = {a, b, c},
                                        .immediate = reinterpret_cast<int64_t>(callback)});
  check_different(graph, result, kSignal);
  return Term::make_tagged(result, types);
}

const Builtin& get_cached_read_builtin() {
  static const Builtin* const builtin = find_builtin("%read-cached-cell");
  return *builtin;
}

bool is_atomic_key(Value key) {
  return !key.is_pointer() || is_symbol(key) || StringRef::matches(key);
}

bool is_flat_key(Value key) {
  constexpr int kMaxLength = 8;
  for (int length = 0; key.is_pair() && length < kMaxLength; ++length, key = get_cdr(key)) {
    if (!is_atomic_key(get_car(key))) return false;
  }
  return is_atomic_key(key);
}

bool is_supported_table_access(Value table, Value key, bool allows_list_key) {
  if (!HashTableRef::matches(table)) return false;
  const KeyEquivalence equivalence = HashTableRef(table).get_equivalence();
  if (!key.is_pair()) return equivalence != KeyEquivalence::kCustom && is_atomic_key(key);
  return allows_list_key && equivalence == KeyEquivalence::kEqual && is_flat_key(key);
}

bool is_variable_literal(Value constant) {
  return constant.is_immediate_float() || constant.is_pair() ||
         (constant.is_object() && !is_node_object(constant));
}

bool has_same_structure(const Code& left, const Code& right) {
  if (&left == &right) return true;
  const CodeDefinition& first = left.get_definition();
  const CodeDefinition& second = right.get_definition();
  const auto are_interchangeable = [](Value a, Value b) {
    return a == b || (is_variable_literal(a) && is_variable_literal(b));
  };
  return left.fixed_arity != Code::kVariableArity && left.fixed_arity == right.fixed_arity &&
         left.register_count == right.register_count && first.free_count == second.free_count &&
         first.global_names.size() == second.global_names.size() &&
         std::ranges::equal(
             first.children, second.children,
             [](const Code* a, const Code* b) { return has_same_structure(*a, *b); }) &&
         first.instructions == second.instructions &&
         std::ranges::equal(first.constants, second.constants, are_interchangeable);
}

namespace callbacks {

const simd::Callback kCallUnaryBuiltin = adapt_function<call_builtin<1>>;
const simd::Callback kCallBinaryBuiltin = adapt_function<call_builtin<2>>;
const simd::Callback kCallWithAtomicKey = adapt_function<call_with_atomic_key>;
const simd::Callback kFindTableValue = adapt_function<find_table_value>;
const simd::Callback kFindParameterValue = adapt_function<find_parameter_value>;
const simd::Callback kFindProcessLocal = adapt_function<find_process_local>;
const simd::Callback kFindRelinkedStub = adapt_function<find_relinked_procedure>;
const simd::Callback kGetDynamicRegister = adapt_function<get_dynamic_register>;
const simd::Callback kTestCodeStructure = adapt_function<test_code_structure>;
const simd::Callback kGetCodeChild = adapt_function<get_code_child>;
const simd::Callback kGetCodeConstant = adapt_function<get_code_constant>;

}  // namespace callbacks
}  // namespace alate::loops

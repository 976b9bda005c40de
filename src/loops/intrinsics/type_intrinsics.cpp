// The intrinsics for the type predicates, apart from those of numbers and lists.
#include "loops/intrinsics/callbacks.h"
#include "loops/intrinsics/intrinsics.h"

namespace alate::loops {
namespace {

using enum ObjectType;

template <ObjectType... kTypes>
Term test_types(IntrinsicCall& call) {
  NodeId result = Graph::kFalseNode;
  for (const ObjectType type : {kTypes...})
    result = call.graph.add_or(result, call.model.test_type(call.state, call.arguments[0], type));
  return Term::make_boolean(result);
}

Term test_f64vector(IntrinsicCall& call) {
  return call.graph.tape_nodes ? test_types<kF64Vector, kDifferentiatedVector>(call)
                               : test_types<kF64Vector>(call);
}

Term test_numeric_vector(IntrinsicCall& call) {
  const Term is_other = test_types<kBytevector, kS8Vector, kU16Vector, kS16Vector, kU32Vector,
                                   kS32Vector, kU64Vector, kS64Vector, kF32Vector>(call);
  return Term::make_boolean(
      call.graph.add_or(test_f64vector(call).get_node(), is_other.get_node()));
}

Term test_boolean(IntrinsicCall& call) {
  const Term& term = call.arguments[0];
  require_single_value(call, term);
  if (!term.is_tagged()) {
    return make_constant_term(call.graph,
                              Value::from_boolean(term.representation == Representation::kBoolean));
  }
  return Term::make_boolean(test_tag(call.graph, term.get_node(), kFalse.get_bits(),
                                     ~(kFalse.get_bits() ^ kTrue.get_bits())));
}

/// For a type that no virtual object or untagged value has.
Term test_other_type(IntrinsicCall& call) {
  require_single_value(call, call.arguments[0]);
  return call.arguments[0].is_tagged()
             ? add_builtin_callback(call, callbacks::kCallUnaryBuiltin, /*reads_pairs=*/false)
             : make_constant_term(call.graph, kFalse);
}

constexpr Intrinsic kTypeIntrinsics[] = {
    {"pair?", test_types<kPairType>},
    {"symbol?", test_types<kSymbol>},
    {"string?", test_types<kString>},
    {"vector?", test_types<kVector>},
    {"f64vector?", test_f64vector},
    {"%numeric-vector?", test_numeric_vector},
    {"procedure?", test_types<kClosure, kParameter>},
    {"box?", test_types<kBox, kSharedBox>},
    {"promise?", test_types<kPromise>},
    {"%unshared-variable?", test_types<kVariable>},
    {"%shared-cell?", test_types<kSharedBox, kSharedVariable>},
    {"boolean?", test_boolean},
    {"char?", test_other_type},
    {"hash-table?", test_other_type},
    {"bytevector?", test_other_type},
    {"error-object?", test_other_type},
};

}  // namespace

std::span<const Intrinsic> get_type_intrinsics() { return kTypeIntrinsics; }

}  // namespace alate::loops

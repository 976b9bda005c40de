#pragma once

#include "bytecode/builtin.h"
#include "bytecode/closure.h"
#include "vm/association.h"
#include "vm/call_context.h"

// The parts of a procedure call that the interpreter and the native tier share.
namespace alate {

/// The built-in procedure that defines the primitive `opcode`, or kAddInteger.
const Builtin& get_primitive_builtin(Opcode opcode);

/// The clause of `callee` for `argument_count` if it is a `case-lambda` that has one, else
/// `callee`.
inline ClosureRef select_clause(ClosureRef callee, size_t argument_count) {
  if (!callee.get_code().get_definition().is_dispatcher) return callee;
  for (size_t index = 0; index < callee.get_free_count(); ++index) {
    const Value clause = callee.get_free_variable(index);
    if (clause.is_closure() && ClosureRef(clause).get_code().accepts(argument_count)) {
      return ClosureRef(clause);
    }
  }
  return callee;
}

inline Value get_parameter_value(const CallContext& call, ParameterRef parameter) {
  const Value binding =
      find_association(call.get_dynamic(DynamicRegister::kParameters), parameter.load_slot(0));
  return binding.is_pair() ? get_cdr(binding) : parameter.load_slot(1);
}

/// Copies upwards, so `destination` may overlap `source` if it is lower.
inline void copy_registers(const Value* source, size_t count, Value* destination) {
  for (size_t index = 0; index < count; ++index) {
    destination[index] = source[index];
    asm("");  // A call to memmove would cost more than these few words.
  }
}

inline Value make_pair_unchecked(Heap& heap, Value car, Value cdr) {
  Value* words = heap.allocate_unchecked(2);
  words[0] = car;
  words[1] = cdr;
  return Value::from_address(words, Value::kPairTag);
}

}  // namespace alate

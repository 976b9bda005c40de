#pragma once

#include "vm/fast_arithmetic.h"
#include "vm/instruction_semantics.h"

namespace alate::loops {

/// Executes the common case of an instruction that reads no mutable word and changes no object.
/// Returns kSignal, with no effect, for any other case or instruction.
[[gnu::always_inline]] inline Value evaluate_pure_instruction(Heap& heap, const Code& code,
                                                              Instruction instruction,
                                                              const Value* registers) {
  const Value* const b = registers + instruction.get_b();
  const int64_t c = instruction.get_c();
  switch (instruction.get_opcode()) {
    // clang-format off
    case Opcode::kMove: return *b;
    case Opcode::kLoadConstant: return code.constants[c];
    case Opcode::kLoadInteger: return Value::from_fixnum(c);
    case Opcode::kLoadFree: return ClosureRef(registers[0]).get_free_variable(c);
    case Opcode::kMakeClosure: return make_closure(heap, ClosureRef(registers[0]), c, b);
    case Opcode::kMakeVariable: return make_variable(heap, *b, code.constants[c]);
    case Opcode::kMakeRecord: return make_record(heap, code.constants[c], b);
    case Opcode::kAddInteger: return try_add(heap, *b, Value::from_fixnum(c));
    case Opcode::kAdd: return try_add(heap, *b, registers[c]);
    case Opcode::kSubtract: return try_subtract(heap, *b, registers[c]);
    case Opcode::kMultiply: return try_multiply(heap, *b, registers[c]);
    case Opcode::kDivide: return combine_floats(heap, *b, registers[c], std::divides());
    case Opcode::kNumberEqual: return try_compare(*b, registers[c], std::equal_to());
    case Opcode::kLess: return try_compare(*b, registers[c], std::less());
    case Opcode::kLessOrEqual: return try_compare(*b, registers[c], std::less_equal());
    case Opcode::kGreater: return try_compare(*b, registers[c], std::greater());
    case Opcode::kGreaterOrEqual: return try_compare(*b, registers[c], std::greater_equal());
    case Opcode::kIsEq: return Value::from_boolean(*b == registers[c]);
    case Opcode::kIsPair: return Value::from_boolean(b->is_pair());
    case Opcode::kIsNull: return Value::from_boolean(b->is_null());
    case Opcode::kNot: return Value::from_boolean(b->is_false());
    case Opcode::kCons: return make_pair_unchecked(heap, *b, registers[c]);
    // clang-format on
    case Opcode::kIsRecord:
      return Value::from_boolean(RecordRef::matches(*b) &&
                                 is_record_type_accepted(load_slot(*b, 0), code.constants[c]));
    default:
      return kSignal;
  }
}

}  // namespace alate::loops

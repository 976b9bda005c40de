#pragma once

#include "value/record_type.h"
#include "vm/procedure_call.h"

// The parts of instructions that the interpreter and the loop compiler share.
namespace alate {

[[gnu::always_inline]] inline Value allocate_object_unchecked(Heap& heap, ObjectType type,
                                                              size_t length) {
  const Header header(type, length);
  return Heap::initialize_object(heap.allocate_unchecked(header.get_word_count()), header);
}

inline Value make_float_unchecked(Heap& heap, double number) {
  const Value encoded = Value::encode_float(number);
  if (encoded.is_immediate_float()) return encoded;
  const Value boxed = allocate_object_unchecked(heap, ObjectType::kFloat, sizeof(double));
  initialize_slot(boxed, 0, std::bit_cast<Value>(number));
  return boxed;
}

inline Value make_closure(Heap& heap, ClosureRef parent, size_t child_index,
                          const Value* free_variables) {
  const Code& parent_code = parent.get_code();
  const Code& code = *parent_code.get_definition().children[child_index];
  const size_t free_count = code.get_definition().free_count;
  const Value closure = allocate_object_unchecked(heap, ObjectType::kClosure,
                                                  ClosureRef::kFirstFreeSlot + free_count);
  const size_t environment_slot = EnvironmentRef::get_child_slot(parent_code, child_index);
  initialize_slot(closure, ClosureRef::kCodeSlot, code.get_value());
  initialize_slot(
      closure, ClosureRef::kEnvironmentSlot,
      code.needs_environment() ? load_slot(parent.get_environment(), environment_slot) : kFalse);
  copy_registers(free_variables, free_count,
                 closure.get_address() + 1 + ClosureRef::kFirstFreeSlot);
  return closure;
}

inline Value make_record(Heap& heap, Value type, const Value* fields) {
  const size_t field_count = RecordType::from_value(type).get_field_names().size();
  const Value record = allocate_object_unchecked(heap, ObjectType::kRecord, 1 + field_count);
  initialize_slot(record, 0, type);
  copy_registers(fields, field_count, record.get_address() + 2);
  return record;
}

inline Value make_variable(Heap& heap, Value content, Value name) {
  const Value variable = allocate_object_unchecked(heap, ObjectType::kVariable, 2);
  initialize_slot(variable, 0, content);
  initialize_slot(variable, 1, name);
  return variable;
}

inline Value load_global_slot(const Value* frame, size_t index) {
  return load_slot(ClosureRef(frame[0]).get_environment(),
                   EnvironmentRef::kFirstGlobalSlot + index);
}

/// Sets `arguments` to those of the built-in procedure of a primitive, and returns their count.
inline size_t read_primitive_arguments(Instruction instruction, const Value* frame,
                                       std::span<Value, 3> arguments) {
  size_t count = 0;
  for (int position = 0; position < 3; ++position) {
    const Operand kind = get_opcode_info(instruction.get_opcode()).operands[position];
    const int64_t operand = instruction.get_operand(position);
    if (kind == Operand::kRead) arguments[count++] = frame[operand];
    if (kind == Operand::kInteger) arguments[count++] = Value::from_fixnum(operand);
  }
  return count;
}

}  // namespace alate

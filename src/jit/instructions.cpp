#include "bytecode/closure.h"
#include "jit/operations.h"
#include "value/record_type.h"
#include "vm/machine_layout.h"
#include "vm/procedure_call.h"

namespace alate::jit {
namespace {

constexpr size_t kEnvironmentWord = 1 + ClosureRef::kEnvironmentSlot;
constexpr size_t kFirstFreeWord = 1 + ClosureRef::kFirstFreeSlot;
constexpr size_t kFirstFieldWord = 2;

x86::Mem address_dynamic_register(int64_t index) {
  return address_machine_field(MachineLayout::kDynamicRegisters + index * kWordSize);
}

void load_environment_slot(Compiler& compiler, int result, size_t index) {
  compile_word_load(compiler, result, compiler.get_slot(0), Value::kClosureTag, kEnvironmentWord);
  compile_word_load(compiler, result, result, Value::kObjectTag, 1 + index);
}

/// Guards that `content`, the slot of a top-level variable, is neither a cell nor kUnbound.
void guard_plain_value(Compiler& compiler, int content) {
  const x86::Gp value = compiler.state.load_gpr(content);
  const asmjit::Label done = compiler.code.newLabel();
  compiler.code.lea(x86::eax, x86::ptr(value, -static_cast<int>(Value::kObjectTag)));
  compiler.code.test(x86::al, Value::kTagMask);
  compiler.code.jnz(done);
  const x86::Mem type = x86::byte_ptr(value, 1 - static_cast<int>(Value::kObjectTag));
  compiler.code.cmp(type, static_cast<uint8_t>(ObjectType::kVariable));
  compiler.code.je(done);
  compiler.code.cmp(type, static_cast<uint8_t>(ObjectType::kSharedVariable));
  compiler.code.bind(done);
  compiler.retry_if(Condition::kE);
  guard_bound(compiler, content);
}

bool compile_global_load(Compiler& compiler, int result, size_t index) {
  const int closure = compiler.get_slot(0);
  if (!compiler.can_speculate() || !compiler.require_sample(closure)) return false;
  const int content = compiler.get_temporary();
  load_environment_slot(compiler, content, EnvironmentRef::kFirstGlobalSlot + index);
  const Value sample = compiler.samples[content];
  if (has_type(sample, ObjectType::kVariable)) {
    specialize_type(compiler, content);
    compile_cell_load(compiler, content, content);
    guard_bound(compiler, content);
  } else if (has_type(sample, ObjectType::kSharedVariable)) {
    emit_object_test(compiler.code, compiler.state.load_gpr(content), ObjectType::kSharedVariable);
    compiler.retry_if(Condition::kNZ);
    emit_builtin_call(compiler, get_primitive_builtin(Opcode::kVariableRef).entry,
                      {{{content}}, result});
    return true;
  } else if (sample == compiler.samples[closure] && compiler.get_attempt() == 0) {
    compiler.code.cmp(compiler.state.load_gpr(content), compiler.state.load_gpr(closure));
    compiler.retry_if(Condition::kNE);
    compiler.define_copy(content, closure);
  } else if (classify_value(sample) != Type::kOther && compiler.get_attempt() == 0) {
    specialize_type(compiler, content);
  } else {
    guard_plain_value(compiler, content);
  }
  compiler.define_copy(result, content);
  return true;
}

bool compile_global_cell_load(Compiler& compiler, int result, size_t index) {
  if (!compiler.can_speculate()) return false;
  const int content = compiler.get_temporary();
  load_environment_slot(compiler, content, EnvironmentRef::kFirstGlobalSlot + index);
  guard_bound(compiler, content);
  compiler.define_copy(result, content);
  return true;
}

void compile_closure(Compiler& compiler, int result, int first_free, size_t child_index) {
  const Code& parent = compiler.get_scope().get_code();
  const Code& child = *parent.get_definition().children[child_index];
  const int code = compiler.get_temporary(0);
  const int environment = compiler.get_temporary(1);
  compiler.define_constant(code, child.get_value());
  if (child.needs_environment()) {
    load_environment_slot(compiler, environment,
                          EnvironmentRef::get_child_slot(parent, child_index));
  } else {
    compiler.define_constant(environment, kFalse);
  }
  std::vector<int> fields = list_slots(first_free, child.get_definition().free_count);
  fields.insert(fields.begin(), {code, environment});
  compile_allocation(compiler, result, ObjectType::kClosure, fields);
  compiler.state[result].detail = reinterpret_cast<uint64_t>(&compiler.cache.ensure_info(child));
}

size_t count_fields(Value record_type) {
  return RecordType::from_value(record_type).get_field_names().size();
}

void compile_record(Compiler& compiler, int result, int first_field, Value type) {
  compiler.define_constant(compiler.get_temporary(), type);
  std::vector<int> fields = list_slots(first_field, count_fields(type));
  fields.insert(fields.begin(), compiler.get_temporary());
  compile_allocation(compiler, result, ObjectType::kRecord, fields);
  compiler.state[result].detail = type.get_bits();
}

/// Guards that `record` is a record that has field `index`.
bool expect_field(Compiler& compiler, int record, size_t index) {
  if (!compiler.can_speculate() || !expect_type(compiler, record, Type::kRecord)) return false;
  if (const uint64_t type = compiler.state[record].detail) {
    return index < count_fields(Value::from_bits(type));
  }
  // The low 32 bits of the length, which can only understate it.
  constexpr int kLengthOffset = Header::kLengthShift / 8 - static_cast<int>(Value::kObjectTag);
  compiler.code.cmp(x86::dword_ptr(compiler.state.load_gpr(record), kLengthOffset), 1 + index);
  compiler.generalize_if(Condition::kBE);
  return true;
}

void compile_primitive(Compiler& compiler, Instruction instruction) {
  std::vector<int> arguments;
  int result = compiler.get_temporary();
  for (int position = 0; position < 3; ++position) {
    const Operand kind = get_opcode_info(instruction.get_opcode()).operands[position];
    const int64_t operand = instruction.get_operand(position);
    if (kind == Operand::kWrite) result = compiler.get_slot(operand);
    if (kind == Operand::kRead) arguments.push_back(compiler.get_slot(operand));
    if (kind == Operand::kInteger) {
      arguments.push_back(compiler.get_temporary(1));
      compiler.define_constant(arguments.back(), Value::from_fixnum(operand));
    }
  }
  compile_builtin(compiler, get_primitive_builtin(instruction.get_opcode()), {arguments, result});
}

void compile_conditional_jump(Compiler& compiler, int slot, bool jump_truth, int target) {
  if (const std::optional<bool> truth = get_truth(compiler.state[slot])) {
    return compiler.continue_at(*truth == jump_truth ? target : compiler.get_index() + 1);
  }
  compiler.code.cmp(compiler.state.load_gpr(slot), kFalse.get_bits());
  const Value sample = compiler.samples[slot];
  compiler.branch_to(
      target, jump_truth ? Condition::kNE : Condition::kE,
      sample == kAbsent ? std::nullopt : std::optional(sample.is_false() != jump_truth));
}

/// Compiles an instruction that always continues with the next one. Returns false if the
/// interpreter must execute it.
bool compile_sequential_instruction(Compiler& compiler, Instruction instruction) {
  const Value* constants = compiler.get_scope().get_code().constants;
  const int a = compiler.get_slot(instruction.get_a());
  const int b = compiler.get_slot(instruction.get_b());
  const int64_t c = instruction.get_c();
  switch (instruction.get_opcode()) {
    case Opcode::kMove:
      compiler.define_copy(a, b);
      return true;
    case Opcode::kLoadConstant:
      compiler.define_constant(a, constants[c]);
      return true;
    case Opcode::kLoadInteger:
      compiler.define_constant(a, Value::from_fixnum(c));
      return true;
    case Opcode::kLoadFree:
      compile_word_load(compiler, a, compiler.get_slot(0), Value::kClosureTag, kFirstFreeWord + c);
      return true;
    case Opcode::kLoadGlobal:
      return compile_global_load(compiler, a, c);
    case Opcode::kLoadGlobalCell:
      return compile_global_cell_load(compiler, a, c);
    case Opcode::kLoadDynamic:
      compiler.code.mov(x86::rax, address_dynamic_register(c));
      compiler.define_gpr(a, x86::rax, Type::kUnknown);
      return true;
    case Opcode::kStoreDynamic:
      compiler.state.store_tagged(address_dynamic_register(c), a);
      return true;
    case Opcode::kMakeClosure:
      compile_closure(compiler, a, b, c);
      return true;
    case Opcode::kMakeVariable:
      compiler.define_constant(compiler.get_temporary(), constants[c]);
      compile_allocation(compiler, a, ObjectType::kVariable, {{b, compiler.get_temporary()}});
      return true;
    case Opcode::kMakeRecord:
      compile_record(compiler, a, b, constants[c]);
      return true;
    case Opcode::kIsRecord:
      compile_record_test(compiler, a, b, constants[c]);
      return true;
    case Opcode::kRecordRef:
      if (!expect_field(compiler, b, c)) return false;
      compile_word_load(compiler, a, b, Value::kObjectTag, kFirstFieldWord + c);
      return true;
    case Opcode::kRecordSet:
      if (!expect_field(compiler, a, c)) return false;
      compile_word_store(compiler, a, Value::kObjectTag, kFirstFieldWord + c, b);
      return true;
    case Opcode::kSetFree: {
      const CodeInfo* info = compiler.state[a].get_code_info();
      if (!compiler.can_speculate() || !info || c >= info->code->get_definition().free_count) {
        return false;
      }
      compile_word_store(compiler, a, Value::kClosureTag, kFirstFreeWord + c, b);
      return true;
    }
    case Opcode::kLoop:
      compiler.compile_loop_head();
      return true;
    case Opcode::kCallBuiltin: {
      const auto operand = BuiltinOperand::decode(c);
      compile_builtin(compiler, get_called_builtin(compiler.get_scope().get_code(), operand),
                      {list_slots(b, operand.argument_count), a});
      return true;
    }
    case Opcode::kCaptureFrames:
      compile_capture(compiler, a);
      return true;
    case Opcode::kReturnToFrames:
      return compile_return_to_frames(compiler, a, b);
    default:
      compile_primitive(compiler, instruction);
      return true;
  }
}

}  // namespace

void compile_instruction(Compiler& compiler) {
  if (compile_shortcut(compiler)) return;
  const Instruction instruction = compiler.get_instruction();
  const Opcode opcode = instruction.get_opcode();
  const int a = compiler.get_slot(instruction.get_a());
  const int next = compiler.get_index() + 1;
  const int target = next + static_cast<int>(instruction.get_c());
  switch (opcode) {
    case Opcode::kJump:
      return compiler.continue_at(target);
    case Opcode::kJumpIfFalse:
    case Opcode::kJumpIfTrue:
      return compile_conditional_jump(compiler, a, opcode == Opcode::kJumpIfTrue, target);
    case Opcode::kCall:
    case Opcode::kTailCall:
    case Opcode::kTailApply:
      return compile_call(compiler);
    case Opcode::kReturn:
      return compile_return(compiler, a);
    default:
      break;
  }
  const bool is_compiled = compile_sequential_instruction(compiler, instruction);
  if (compiler.is_finished()) return;
  is_compiled ? compiler.continue_at(next)
              : compiler.exit_native_code(NativeTier::Exit::kInterpret);
}

}  // namespace alate::jit

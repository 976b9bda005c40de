#include "bytecode/procedure_stub.h"

#include "bytecode/builtin.h"
#include "bytecode/named_procedure.h"

namespace alate {
namespace {

struct StubAttachment final : CodeAttachment {
  explicit StubAttachment(const Code& stub_code) : code(stub_code) {}
  void trace() const override { code.mark(); }

  const Code& code;
};

/// Returns the code of `(lambda arguments (apply (%relink-procedure self) arguments))`.
CodeDefinition make_stub_definition(const CodeDefinition& target) {
  using enum Opcode;
  const int argument_count = target.required_count;
  // A call with so many arguments has no room for a second copy of them in registers.
  const bool uses_list =
      target.has_rest || 2 * size_t{target.required_count} + 2 > kMaxRegisterCount;
  const int list_register = argument_count + 1;
  const int callee_register = list_register + (uses_list ? 1 : 0);
  std::vector<Instruction> instructions = {
      Instruction(kCallBuiltin, callee_register, 0, BuiltinOperand{0, 1}.encode())};
  if (uses_list) {
    if (!target.has_rest) instructions.emplace_back(kLoadConstant, list_register, 0, 1);
    for (int index = argument_count; index > 0; --index)
      instructions.emplace_back(kCons, list_register, index, list_register);
    instructions.emplace_back(kTailApply, callee_register, list_register);
  } else {
    for (int index = 1; index <= argument_count; ++index)
      instructions.emplace_back(kMove, callee_register + index, index);
    instructions.emplace_back(kTailCall, 0, callee_register, argument_count);
  }
  std::vector<uint32_t> lines;
  if (!target.lines.empty()) lines.assign(instructions.size(), target.lines.front());
  return {.required_count = target.required_count,
          .has_rest = target.has_rest,
          .register_count =
              static_cast<uint16_t>(callee_register + 1 + (uses_list ? 0 : argument_count)),
          .free_count = StubRef::kFreeCount,
          .instructions = std::move(instructions),
          .constants = {find_named_procedure(kRelinkProcedureName).value(), kNull},
          .name = target.name,
          .file = target.file,
          .lines = std::move(lines)};
}

/// Whether the next use of what the instruction at `load_index` loads is a call, and also the last.
bool is_loaded_for_call(const Code& code, size_t load_index) {
  const std::vector<Instruction>& instructions = code.get_definition().instructions;
  const int64_t loaded_register = instructions[load_index].get_a();
  size_t last_jump_target = load_index;
  for (size_t index = load_index + 1; index < instructions.size(); ++index) {
    const Instruction instruction = instructions[index];
    const Opcode opcode = instruction.get_opcode();
    // A call overwrites the registers from its callee on.
    if ((opcode == Opcode::kCall || opcode == Opcode::kTailCall) &&
        instruction.get_b() == loaded_register)
      return last_jump_target <= index;
    for (int position = 0; position < 3; ++position) {
      const Operand kind = get_opcode_info(opcode).operands[position];
      const int64_t operand = instruction.get_operand(position);
      if ((kind == Operand::kRead && operand == loaded_register) ||
          (kind == Operand::kRange && operand <= loaded_register) ||
          (kind == Operand::kOffset && operand < 0))
        return false;
      if (kind == Operand::kOffset)
        last_jump_target = std::max(last_jump_target, index + 1 + operand);
    }
  }
  return false;
}

}  // namespace

bool is_only_called(const Code& code, size_t global_index) {
  const std::vector<Instruction>& instructions = code.get_definition().instructions;
  for (size_t index = 0; index < instructions.size(); ++index) {
    const Instruction instruction = instructions[index];
    if (get_opcode_info(instruction.get_opcode()).operands[2] == Operand::kGlobal &&
        static_cast<size_t>(instruction.get_c()) == global_index &&
        !is_loaded_for_call(code, index))
      return false;
  }
  return true;
}

const Code& obtain_stub_code(const Code& target_code) {
  constexpr auto kKind = Code::AttachmentKind::kStub;
  const CodeAttachment* attachment = target_code.get_attachment(kKind);
  if (attachment == nullptr) {
    const Code& code = Code::create(make_stub_definition(target_code.get_definition()));
    attachment = &target_code.attach(kKind, std::make_unique<StubAttachment>(code));
  }
  attachment->trace();
  return static_cast<const StubAttachment*>(attachment)->code;
}

bool is_stub_definition(const CodeDefinition& definition) {
  if (definition.free_count != StubRef::kFreeCount || definition.constants.empty() ||
      !is_named_procedure(definition.constants.front()))
    return false;
  const NodeObject& procedure = find_owner(definition.constants.front());
  return static_cast<const NamedProcedure&>(procedure).get_name() == kRelinkProcedureName;
}

}  // namespace alate

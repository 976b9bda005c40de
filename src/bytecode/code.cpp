#include "bytecode/code.h"

#include <algorithm>

#include "bytecode/builtin.h"
#include "bytecode/procedure_stub.h"
#include "bytecode/verifier.h"
#include "value/symbol.h"

namespace alate {
namespace {

std::atomic<size_t> total_code_bytes = 0;
std::atomic<bool> has_stamped_code = false;

}  // namespace

Code::Code(CodeDefinition definition, std::vector<uint64_t> liveness)
    : liveness_(std::move(liveness)), definition_(std::move(definition)) {
  if (!definition_.has_rest && !definition_.is_dispatcher) fixed_arity = definition_.required_count;
  register_count = definition_.register_count;
  instructions = definition_.instructions.data();
  constants = definition_.constants.data();
  names_variables_ = !definition_.global_names.empty() ||
                     std::ranges::any_of(definition_.children, &Code::names_variables);
  needs_environment_ = names_variables_ || is_stamped() ||
                       std::ranges::any_of(definition_.children, &Code::needs_environment);
  is_stub_ = is_stub_definition(definition_);
  if (is_stamped() && !has_stamped_code) has_stamped_code = true;
  total_code_bytes += get_size();
  count_external_allocation(get_size());
  Code::trace();
}

const Code& Code::create(CodeDefinition definition) {
  std::vector<uint64_t> liveness = verify_code(definition);
  return *new Code(std::move(definition), std::move(liveness));
}

const Code& Code::create_for_builtin(const Builtin& builtin) {
  auto* code = new Code({.has_rest = true, .name = intern_symbol(builtin.get_name())}, {});
  code->builtin = &builtin;
  return *code;
}

Code::~Code() {
  total_code_bytes -= get_size();
  for (const auto& attachment : attachments_) delete attachment.load();
}

size_t Code::get_total_bytes() { return total_code_bytes; }

bool Code::has_had_stamped_code() { return has_stamped_code; }

size_t Code::get_size() const {
  const size_t word_count = liveness_.size() + definition_.instructions.size() +
                            definition_.constants.size() + definition_.global_names.size() +
                            definition_.children.size();
  return sizeof(Code) + word_count * sizeof(Value) + definition_.lines.size() * sizeof(uint32_t) +
         definition_.library_calls.size() * sizeof(LibraryCallRange);
}

void Code::trace() const {
  for (const Value constant : definition_.constants) mark_if_collecting(constant);
  for (const Value global_name : definition_.global_names) mark_if_collecting(global_name);
  for (const Value free_name : definition_.free_names) mark_if_collecting(free_name);
  for (const Code* child : definition_.children) child->mark();
  mark_if_collecting(definition_.name);
  mark_if_collecting(definition_.file);
  for (const auto& slot : attachments_) {
    if (const CodeAttachment* attachment = slot.load()) attachment->trace();
  }
}

bool Code::accepts(size_t argument_count) const {
  if (builtin != nullptr) return builtin->accepts(argument_count);
  return definition_.has_rest ? argument_count >= definition_.required_count
                              : argument_count == fixed_arity;
}

CodeAttachment& Code::attach(AttachmentKind kind,
                             std::unique_ptr<CodeAttachment> attachment) const {
  CodeAttachment* existing = nullptr;
  auto& slot = attachments_[static_cast<size_t>(kind)];
  return slot.compare_exchange_strong(existing, attachment.get()) ? *attachment.release()
                                                                  : *existing;
}

std::string disassemble_code(const Code& code) {
  std::string text;
  for (const Instruction instruction : code.get_definition().instructions) {
    const OpcodeInfo& info = get_opcode_info(instruction.get_opcode());
    text += info.name;
    for (int position = 0; position < 3; ++position) {
      const Operand kind = info.operands[position];
      if (kind == Operand::kNone) continue;
      text += kind <= Operand::kRange ? " r" : " ";
      text += std::to_string(instruction.get_operand(position));
    }
    text += '\n';
  }
  for (const Code* child : code.get_definition().children) text += "\n" + disassemble_code(*child);
  return text;
}

}  // namespace alate

#include "compiler/codegen/assembler.h"

#include <boost/range/adaptor/reversed.hpp>

#include "compiler/syntax/datum.h"
#include "data/equality.h"
#include "value/symbol.h"

namespace alate {

void Assembler::emit_instruction(Opcode opcode, size_t a, size_t b, int64_t c) {
  if (!is_reachable_ || (opcode == Opcode::kMove && a == b)) return;
  if (c > Instruction::kMaxC) throw_compiler_limit_error({}, "the procedure is too large");
  code_.instructions.emplace_back(opcode, a, b, c);
  origins_.push_back(origin_);
  is_reachable_ = can_fall_through(opcode);
}

void Assembler::emit_jump(Label target, Opcode opcode, size_t tested_register) {
  labels_[target].is_used |= is_reachable_;
  emit_instruction(opcode, tested_register, 0, static_cast<int64_t>(target));
}

Assembler::Label Assembler::make_label() {
  labels_.emplace_back();
  return labels_.size() - 1;
}

void Assembler::bind_label(Label label) {
  std::vector<Instruction>& instructions = code_.instructions;
  if (!instructions.empty() && instructions.back() == Instruction(Opcode::kJump, 0, 0, label)) {
    instructions.pop_back();
    origins_.pop_back();
    for (Label other : boost::adaptors::reverse(bound_labels_)) {
      if (labels_[other].index <= instructions.size()) break;
      labels_[other].index = instructions.size();
    }
  }
  labels_[label].index = instructions.size();
  bound_labels_.push_back(label);
  is_reachable_ |= labels_[label].is_used;
}

void Assembler::bind_loop_label(Label label) {
  bind_label(label);
  is_reachable_ = true;
  emit_instruction(Opcode::kLoop);
}

size_t Assembler::add_constant(Value value) {
  auto [entry, is_new] = constant_indexes_.try_emplace(value.get_bits(), code_.constants.size());
  if (is_new) code_.constants.push_back(value);
  return entry->second;
}

size_t Assembler::add_literal(const Syntax& datum) {
  if (datum.kind == SyntaxKind::kValue) return add_constant(datum.value);
  if (datum.is_identifier()) return add_constant(intern_symbol(datum.text));
  literals_.push_back(&datum);
  literal_indexes_.push_back(code_.constants.size());
  code_.constants.push_back(kFalse);
  return literal_indexes_.back();
}

size_t Assembler::find_final_target(Label label) const {
  // A backward jump targets kLoop, so this terminates.
  size_t index = labels_[label].index;
  while (code_.instructions[index].get_opcode() == Opcode::kJump) {
    index = labels_[code_.instructions[index].get_c()].index;
  }
  return index;
}

void Assembler::record_origins() {
  for (uint32_t index = 0; const auto& [line, name] : origins_) {
    if (!code_.file.is_false()) code_.lines.push_back(line);
    if (index == 0 || code_.library_calls.back().procedure_name != name) {
      code_.library_calls.push_back({index, std::string(name)});
    }
    ++index;
  }
}

void Assembler::finish_code(std::deque<Value>& reused_literals) {
  std::vector<Instruction> resolved = code_.instructions;
  for (size_t index = 0; index < resolved.size(); ++index) {
    const Instruction jump = resolved[index];
    if (get_opcode_info(jump.get_opcode()).operands[2] != Operand::kOffset) continue;
    const auto offset = static_cast<int32_t>(find_final_target(jump.get_c()) - index - 1);
    resolved[index] = Instruction(jump.get_opcode(), jump.get_a(), 0, offset);
  }
  code_.instructions = std::move(resolved);
  if (literals_.empty()) return;
  const VectorRef values = freeze_literals(literals_);
  for (size_t index = 0; index < literals_.size(); ++index) {
    Value& constant = code_.constants[literal_indexes_[index]] = values.load_slot(index);
    const auto reused = std::ranges::find_if(
        reused_literals, [&](Value literal) { return is_equal(literal, constant); });
    if (reused == reused_literals.end()) continue;
    mark_if_collecting(constant = *reused);
    reused_literals.erase(reused);
  }
}

}  // namespace alate

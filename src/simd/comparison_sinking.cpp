#include "simd/comparison_sinking.h"

#include <algorithm>

#include "simd/pass_support.h"

namespace alate::simd {
namespace {

using enum Opcode;

/// The input that a uniform `instruction` tests first. It may be kNoValue.
ValueId& get_tested_mask(Instruction& instruction) {
  const Opcode opcode = instruction.opcode;
  const bool tests_operand = opcode == kCheck || opcode == kIf || opcode == kWhile ||
                             opcode == kEndLoop || opcode == kSelect;
  return tests_operand ? instruction.operands[0] : instruction.mask;
}

}  // namespace

Program sink_comparisons(Program program) {
  std::vector<Instruction>& instructions = program.instructions;
  const std::vector<bool> is_varying = find_varying_values(program);
  // A value from a region that may have been skipped differs from its repetition.
  std::vector<bool> is_fixed = is_varying;
  std::vector<ValueId> branches;
  std::vector<ValueId> order;
  const auto repeat_mask = [&](ValueId mask) {
    if (mask == kNoValue || is_fixed[mask]) return mask;
    const auto [a, b, c] = instructions[mask].operands;
    const bool is_negation = instructions[mask].opcode == kXor &&
                             instructions[b] == Instruction{.opcode = kConstant, .immediate = -1};
    const ValueId comparison = is_negation ? a : mask;
    if (is_fixed[comparison] || !is_comparison(instructions[comparison].opcode)) return mask;
    order.push_back(program.append(Instruction(instructions[comparison])));
    if (is_negation) order.push_back(program.append(kXor, order.back(), b));
    return order.back();
  };
  for (ValueId id = 0; id < std::ssize(is_varying); ++id) {
    if (!is_varying[id]) {
      const ValueId mask = repeat_mask(get_tested_mask(instructions[id]));
      get_tested_mask(instructions[id]) = mask;
    }
    order.push_back(id);
    if (instructions[id].opcode == kIf) branches.push_back(id);
    if (instructions[id].opcode == kEndIf) {
      std::fill(is_fixed.begin() + branches.back(), is_fixed.begin() + id, true);
      branches.pop_back();
    }
  }
  return reorder_instructions(program, order);
}

}  // namespace alate::simd

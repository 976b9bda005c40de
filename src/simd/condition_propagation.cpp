#include "simd/condition_propagation.h"

#include <algorithm>
#include <numeric>

namespace alate::simd {
namespace {

using enum Opcode;

class ConditionPropagator {
 public:
  explicit ConditionPropagator(Program& program)
      : instructions_(program.instructions),
        false_(program.append(kConstant)),
        true_(program.append({.opcode = kConstant, .immediate = -1})),
        is_varying_(find_varying_values(program)),
        replacements_(instructions_.size()) {
    std::iota(replacements_.begin(), replacements_.end(), 0);
  }

  void rewrite_program() {
    fold_repeat_masks();
    for (ValueId id = 0; id < false_; ++id) rewrite_instruction(id);
  }

 private:
  struct Branch {
    ValueId mask;
    size_t replaced_count;
    size_t checked_count;
  };

  /// Calls `visit` for the uniform masks that are true if `mask` is true in any lane.
  void visit_conjuncts(ValueId mask, const auto& visit, int max_depth = 8) const {
    if (!is_varying_[mask]) visit(mask);
    if (instructions_[mask].opcode != kAnd || max_depth == 0) return;
    visit_conjuncts(instructions_[mask].operands[0], visit, max_depth - 1);
    visit_conjuncts(instructions_[mask].operands[1], visit, max_depth - 1);
  }

  /// Makes a phi invariant if it starts true, and is true whenever its loop repeats.
  void fold_repeat_masks() {
    std::vector<ValueId> loops;
    for (ValueId id = 0; id < false_; ++id) {
      if (instructions_[id].opcode == kLoop) loops.push_back(id);
      if (instructions_[id].opcode != kEndLoop) continue;
      visit_conjuncts(instructions_[id].operands[0], [&](ValueId conjunct) {
        for (ValueId phi = loops.back() + 1; instructions_[phi].opcode == kPhi; ++phi) {
          std::array<ValueId, 3>& operands = instructions_[phi].operands;
          if (operands[1] == conjunct && instructions_[operands[0]] == instructions_[true_]) {
            operands[1] = operands[0];
          }
        }
      });
      loops.pop_back();
    }
  }

  /// Lasts to the end of the enclosing kIf.
  void replace_value(ValueId id, ValueId replacement) {
    if (replacements_[id] != id || id >= false_) return;
    replacements_[id] = replacement;
    replaced_values_.push_back(id);
  }

  ValueId resolve_value(ValueId id) const {
    while (id != kNoValue && replacements_[id] != id) id = replacements_[id];
    return id;
  }

  /// A value from a skipped region is 0 whatever its operands are, so a true one was computed.
  void assume_true_lane(ValueId mask) {
    visit_conjuncts(mask, [&](ValueId conjunct) {
      replace_value(conjunct, true_);
      const Instruction& instruction = instructions_[conjunct];
      if (instruction.opcode == kXor && instruction.operands[1] == true_) {
        replace_value(instruction.operands[0], false_);
      }
    });
  }

  /// Returns the operand or constant that `instruction` equals, or kNoValue.
  ValueId fold_instruction(const Instruction& instruction) const {
    auto [a, b, c] = instruction.operands;
    if (instruction == instructions_[true_]) return true_;
    if (instruction == instructions_[false_]) return false_;
    if (instruction.opcode == kSelect && a >= false_) return a == true_ ? b : c;
    if (a > b) std::swap(a, b);
    if (b < false_) return kNoValue;
    if (instruction.opcode == kAnd) return b == true_ ? a : false_;
    if (instruction.opcode == kOr) return b == true_ ? true_ : a;
    if (instruction.opcode == kXor && a >= false_) return a == b ? false_ : true_;
    return kNoValue;
  }

  /// Whether checks have shown `mask` to be true in all lanes.
  bool is_checked(ValueId mask, int max_depth = 4) const {
    if (std::ranges::count(checked_masks_, mask) > 0 || resolve_value(mask) == true_) return true;
    const Instruction& instruction = instructions_[mask];
    return instruction.opcode == kAnd && max_depth > 0 && mask > last_branch_end_ &&
           is_checked(instruction.operands[0], max_depth - 1) &&
           is_checked(instruction.operands[1], max_depth - 1);
  }

  void rewrite_check(Instruction& check) {
    if (is_checked(check.operands[0])) {
      check = {kConstant};
    } else if (check.mask == kNoValue ||
               std::ranges::count(branches_, check.mask, &Branch::mask) > 0) {
      assume_true_lane(check.operands[0]);
      if (check.mask == kNoValue && is_varying_[check.operands[0]])
        checked_masks_.push_back(check.operands[0]);
    }
  }

  void rewrite_instruction(ValueId id) {
    Instruction& instruction = instructions_[id];
    for (ValueId& operand : instruction.operands) operand = resolve_value(operand);
    instruction.mask = resolve_value(instruction.mask);
    if (instruction.mask == true_ ||
        (is_varying_[id] && instruction.mask != kNoValue && is_checked(instruction.mask))) {
      instruction.mask = kNoValue;
    }

    if (instruction.opcode == kCheck) {
      rewrite_check(instruction);
    } else if (instruction.opcode == kIf) {
      branches_.push_back(
          {instruction.operands[0], replaced_values_.size(), checked_masks_.size()});
      assume_true_lane(instruction.operands[0]);
    } else if (instruction.opcode == kEndIf) {
      for (; replaced_values_.size() > branches_.back().replaced_count;
           replaced_values_.pop_back()) {
        replacements_[replaced_values_.back()] = replaced_values_.back();
      }
      checked_masks_.resize(branches_.back().checked_count);
      last_branch_end_ = id;
      branches_.pop_back();
    } else if (instruction.opcode == kPhi) {
      if (instruction.operands[0] == instruction.operands[1])
        replace_value(id, instruction.operands[0]);
    } else if (const ValueId folded = fold_instruction(instruction);
               folded != kNoValue && is_varying_[folded] == is_varying_[id]) {
      instruction = {kCopy, {folded, kNoValue, kNoValue}};
      replace_value(id, folded);
    }
  }

  std::vector<Instruction>& instructions_;
  const ValueId false_;
  const ValueId true_;
  const std::vector<bool> is_varying_;
  std::vector<ValueId> replacements_;
  std::vector<ValueId> replaced_values_;
  std::vector<ValueId> checked_masks_;  // Only varying ones.
  std::vector<Branch> branches_;
  ValueId last_branch_end_ = kNoValue;  // An earlier value may have been skipped.
};

}  // namespace

Program propagate_conditions(Program program) {
  ConditionPropagator(program).rewrite_program();
  return program;
}

}  // namespace alate::simd

#include "loops/translation/natural_loops.h"

namespace alate::loops {

int get_jump_target(const Code& code, int index) {
  const Instruction instruction = code.instructions[index];
  if (get_opcode_info(instruction.get_opcode()).operands[2] != Operand::kOffset) return -1;
  return index + 1 + static_cast<int>(instruction.get_c());
}

bool is_recursive_tail_call(const Code& code, int index) {
  const Instruction call = code.instructions[index];
  if (call.get_opcode() != Opcode::kTailCall || call.get_c() != code.fixed_arity) return false;
  while (--index >= 0) {
    const Instruction instruction = code.instructions[index];
    if (get_opcode_info(instruction.get_opcode()).operands[0] == Operand::kWrite &&
        instruction.get_a() == call.get_b()) {
      return instruction.get_opcode() == Opcode::kLoadGlobal &&
             code.get_definition().global_names[instruction.get_c()] == code.get_definition().name;
    }
  }
  return false;
}

std::vector<bool> find_loop_members(const Code& code, int head) {
  std::vector<bool> members(code.get_definition().instructions.size());
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (int index = static_cast<int>(members.size()) - 1; index >= head; --index) {
      if (members[index]) continue;
      const int target = get_jump_target(code, index);
      members[index] =
          target == head || (target > head && members[target]) ||
          (can_fall_through(code.instructions[index].get_opcode()) && members[index + 1]) ||
          (head == 0 && is_recursive_tail_call(code, index));
      has_changed |= members[index];
    }
  }
  return members;
}

int find_single_exit(const Code& code, int head) {
  const std::vector<bool> members = find_loop_members(code, head);
  int exit_index = -1;
  for (int index = head; index < std::ssize(members); ++index) {
    const int target = get_jump_target(code, index);
    if (!members[index] || target < 0 || !can_fall_through(code.instructions[index].get_opcode()) ||
        (members[target] && members[index + 1]))
      continue;
    if (exit_index >= 0) return -1;
    exit_index = index;
  }
  return exit_index;
}

}  // namespace alate::loops

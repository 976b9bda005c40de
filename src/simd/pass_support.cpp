#include "simd/pass_support.h"

#include <algorithm>

namespace alate::simd {

std::vector<bool> find_live_instructions(const Program& program) {
  const std::vector<Instruction>& instructions = program.instructions;
  std::vector<bool> is_live(instructions.size());
  std::vector<ValueId> pending;
  for (ValueId id = 0; id < std::ssize(instructions); ++id) {
    if (!has_result(instructions[id].opcode)) pending.push_back(id);
  }
  while (!pending.empty()) {
    const ValueId id = pending.back();
    pending.pop_back();
    is_live[id] = true;
    for (const ValueId input : instructions[id].get_inputs()) {
      if (input != kNoValue && !is_live[input]) pending.push_back(input);
    }
  }
  return is_live;
}

std::vector<UseRange> find_use_ranges(const Program& program, const std::vector<bool>& is_user) {
  std::vector<UseRange> ranges(program.instructions.size());
  for (ValueId id = 0; id < std::ssize(program.instructions); ++id) {
    if (!is_user[id]) continue;
    for (const ValueId input : program.instructions[id].get_inputs()) {
      if (input != kNoValue) ranges[input] = {std::min(ranges[input].first, id), id};
    }
  }
  return ranges;
}

Program reorder_instructions(const Program& program, const std::vector<ValueId>& order) {
  Program result;
  result.instructions.reserve(order.size());
  std::vector<ValueId> new_ids(order.size());
  for (const ValueId id : order) new_ids[id] = result.append(program.instructions[id]);
  const auto rename_value = [&](ValueId& id) { id = id == kNoValue ? id : new_ids[id]; };
  for (Instruction& instruction : result.instructions) {
    std::ranges::for_each(instruction.operands, rename_value);
    rename_value(instruction.mask);
  }
  return result;
}

}  // namespace alate::simd

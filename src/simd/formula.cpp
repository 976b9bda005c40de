#include "simd/formula.h"

#include <algorithm>

namespace alate::simd {
namespace {

using enum Opcode;

constexpr int kOperandCount = 2;

/// Applies `formula` to each lane. See Formula::kernel_.
Program make_batch_program(const Program& formula) {
  Program program;
  for (int index = 0; index <= kOperandCount; ++index)
    program.append({.opcode = kArgument, .immediate = index});  // Its id is its index.
  const ValueId first_id = program.append(kBody) + 1;
  for (Instruction instruction : formula.instructions) {
    for (ValueId& operand : instruction.operands) {
      if (operand != kNoValue) operand += first_id;
    }
    instruction.opcode == kArgument
        ? program.append(kLoadConsecutive, static_cast<ValueId>(instruction.immediate))
        : program.append(instruction);
  }
  const auto result = static_cast<ValueId>(program.instructions.size() - 1);
  program.append(kStoreConsecutive, kOperandCount, result);
  return program;
}

Frame& get_formula_frame() {
  thread_local const auto frame = std::make_unique_for_overwrite<Frame>();
  return *frame;
}

}  // namespace

std::optional<Formula> Formula::create(Program program, math::InstructionSet instruction_set) {
  const auto is_supported = [](const Instruction& instruction) {
    const Opcode opcode = instruction.opcode;
    return opcode <= kArgument || (is_arithmetic(opcode) && opcode != kRandomWord);
  };
  if (program.instructions.empty() || program.instructions.size() > kMaxFormulaSize ||
      !std::ranges::all_of(program.instructions, is_supported))
    return std::nullopt;
  Formula formula;
  formula.kernel_ = Kernel::create(make_batch_program(program), Executor::kTiered, instruction_set);
  formula.program_ = std::move(program);
  return formula;
}

uint64_t Formula::evaluate_lane(void* /*context*/, uint64_t a, uint64_t b, uint64_t formula) {
  if (formula == 0) return 0;
  const auto& instructions = reinterpret_cast<const Formula*>(formula)->program_.instructions;
  std::array<uint64_t, kMaxFormulaSize> values;
  const auto get_value = [&](ValueId id) { return id == kNoValue ? 0 : values[id]; };
  for (size_t index = 0; index < instructions.size(); ++index) {
    const auto& [opcode, operands, mask, immediate, reducer, byte_count] = instructions[index];
    values[index] = opcode == kArgument ? (immediate == 0 ? a : b)
                                        : evaluate_arithmetic(opcode, get_value(operands[0]),
                                                              get_value(operands[1]),
                                                              get_value(operands[2]), immediate);
  }
  return values[instructions.size() - 1];
}

bool Formula::run_call(const Step& step, Frame& frame) {
  const auto* formula = reinterpret_cast<const Formula*>(frame.words[step.sources[2].index]);
  const int64_t count = pad_lane_count(frame.lane_count);
  uint64_t* const results = frame.words + step.destination.index;
  if (formula == nullptr) {
    std::fill_n(results, count, 0);
    return true;
  }
  alignas(64) uint64_t broadcast_lanes[kOperandCount][kMaxLaneCount];
  uint64_t addresses[kOperandCount + 1];
  for (int index = 0; index < kOperandCount; ++index) {
    uint64_t* lanes = frame.words + step.sources[index].index;
    if (!step.sources[index].is_varying) {
      std::fill_n(broadcast_lanes[index], count, *lanes);
      lanes = broadcast_lanes[index];
    }
    addresses[index] = reinterpret_cast<uint64_t>(lanes);
  }
  addresses[kOperandCount] = reinterpret_cast<uint64_t>(results);
  Invocation invocation{.arguments = addresses, .end = count};
  formula->kernel_->run_in_frame(invocation, get_formula_frame());
  return true;
}

}  // namespace alate::simd

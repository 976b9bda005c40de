#include "simd/formula.h"

#include <cstring>

#include "simd/primitives.h"

namespace alate::simd {
namespace {

using enum Opcode;

constexpr uint32_t kFirstConstantIndex = kPlanWordCount;
constexpr uint32_t kFirstSlotIndex = kFirstConstantIndex + kFormulaSlotSize;

void copy_lanes(Frame& frame, Location source, Location destination) {
  uint64_t* const lanes = frame.words + destination.index;
  if (!source.is_varying) {
    std::fill_n(lanes, pad_lane_count(frame.lane_count), frame.words[source.index]);
    return;
  }
  for (int64_t lane = 0; lane < frame.lane_count; lane += kChunkLaneCount)
    std::memcpy(lanes + lane, frame.words + source.index + lane, kChunkLaneCount * sizeof(*lanes));
}

}  // namespace

std::optional<Formula> Formula::create(Program program, math::InstructionSet instruction_set) {
  if (program.instructions.empty() || program.instructions.size() > kMaxFormulaSize)
    return std::nullopt;
  Formula formula;
  const auto add_constant = [&](uint64_t bits) {
    formula.constants_.push_back(bits);
    return Location{static_cast<uint32_t>(kFirstConstantIndex + formula.constants_.size() - 1)};
  };
  const Location zero = add_constant(0);
  const Location true_mask = add_constant(kTrueMask);
  std::vector<Location> locations;
  uint32_t slot_count = 0;
  for (const Instruction& instruction : program.instructions) {
    if (instruction.opcode == kConstant) {
      locations.push_back(add_constant(instruction.immediate));
      continue;
    }
    const Location destination{kFirstSlotIndex + slot_count++ * kFormulaSlotSize, true};
    if (instruction.opcode == kArgument) {
      std::optional<Location>& argument = formula.arguments_.at(instruction.immediate);
      locations.push_back(*(argument = argument.value_or(destination)));
      continue;
    }
    Step step{instruction, static_cast<ValueId>(locations.size()), true};
    std::ranges::transform(instruction.operands, step.sources.begin(), [&](ValueId operand) {
      return operand == kNoValue ? zero : locations.at(operand);
    });
    step.sources.back() = true_mask;
    if (!is_arithmetic(instruction.opcode) || instruction.opcode == kRandomWord ||
        std::ranges::none_of(step.sources, &Location::is_varying))
      return std::nullopt;
    step.destination = destination;
    step.instruction_set = instruction_set;
    step.primitive = select_primitive(step);
    formula.steps_.push_back(std::move(step));
    locations.push_back(destination);
  }
  formula.result_ = locations.back();
  formula.program_ = std::move(program);
  return formula;
}

uint64_t Formula::evaluate_lane(void* /*context*/, uint64_t a, uint64_t b, uint64_t formula) {
  if (formula == 0) return 0;
  const auto& instructions = reinterpret_cast<const Formula*>(formula)->program_.instructions;
  std::array<uint64_t, kMaxFormulaSize> values;
  const auto get_value = [&](ValueId id) { return id == kNoValue ? 0 : values[id]; };
  for (size_t index = 0; index < instructions.size(); ++index) {
    const auto& [opcode, operands, mask, immediate, reducer] = instructions[index];
    values[index] = opcode == kArgument ? (immediate == 0 ? a : b)
                                        : evaluate_arithmetic(opcode, get_value(operands[0]),
                                                              get_value(operands[1]),
                                                              get_value(operands[2]), immediate);
  }
  return values[instructions.size() - 1];
}

bool Formula::run_call(const Step& step, Frame& frame) {
  const auto* formula = reinterpret_cast<const Formula*>(frame.words[step.sources[2].index]);
  if (formula == nullptr) {
    std::fill_n(frame.words + step.destination.index, pad_lane_count(frame.lane_count), 0);
    return true;
  }
  std::ranges::copy(formula->constants_, frame.words + kFirstConstantIndex);
  for (size_t index = 0; index < formula->arguments_.size(); ++index) {
    if (const auto& argument = formula->arguments_[index])
      copy_lanes(frame, step.sources[index], *argument);
  }
  for (const Step& inner : formula->steps_) inner.primitive(inner, frame);
  copy_lanes(frame, formula->result_, step.destination);
  return true;
}

}  // namespace alate::simd

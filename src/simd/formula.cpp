#include "simd/formula.h"

#include <cstring>
#include <utility>

#include "simd/arithmetic.h"
#include "simd/chunks.h"
#include "simd/primitives.h"

namespace alate::simd {
namespace {

using enum Opcode;

constexpr uint32_t kFirstConstantIndex = kPlanWordCount;
constexpr uint32_t kFirstSlotIndex = kFirstConstantIndex + kFormulaConstantWordCount;

void copy_lanes(Frame& frame, Location source, Location destination) {
  uint64_t* const lanes = frame.words + destination.index;
  if (!source.is_varying) {
    std::fill_n(lanes, pad_lane_count(frame.lane_count), frame.words[source.index]);
    return;
  }
  for (int64_t lane = 0; lane < frame.lane_count; lane += kChunkLaneCount)
    std::memcpy(lanes + lane, frame.words + source.index + lane, kChunkLaneCount * sizeof(*lanes));
}

/// Unlike a primitive, it has no broadcasts to make, which would dominate in a short batch.
template <Opcode kOpcode>
[[gnu::always_inline]] inline void run_arithmetic(const Step& step, Frame& frame) {
  const int64_t count = frame.lane_count;
  for (int64_t start = 0; start < count; start += kChunkLaneCount) {
    const auto get_chunk = [&](Location location) {
      return frame.words + location.index + (location.is_varying ? start : 0);
    };
    const uint64_t* a = get_chunk(step.sources[0]);
    const uint64_t* b = get_chunk(step.sources[1]);
    const uint64_t* c = get_chunk(step.sources[2]);
    uint64_t* results = frame.words + step.destination.index + start;
#pragma GCC ivdep
    for (int lane = 0; lane < kChunkLaneCount; ++lane)
      results[lane] = compute_lane(kOpcode, a[lane], b[lane], c[lane], 0);
  }
}

template <Opcode... kOpcodes>
[[gnu::always_inline]] inline bool try_run_arithmetic(const Step& step, Frame& frame) {
  return ((step.opcode == kOpcodes && (run_arithmetic<kOpcodes>(step, frame), true)) || ...);
}

}  // namespace

std::optional<Formula> Formula::create(Program program, math::InstructionSet instruction_set) {
  if (program.instructions.empty() || program.instructions.size() > kMaxFormulaSize)
    return std::nullopt;
  Formula formula;
  const auto add_constant = [&](uint64_t bits) {
    const auto index = static_cast<uint32_t>(kChunkLaneCount * formula.constants_.size());
    formula.constants_.emplace_back().fill(bits);
    return Location{kFirstConstantIndex + index};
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
  formula.run_steps_ = select_target<run_steps>(instruction_set);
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
  if (formula != nullptr) return formula->run_steps_(step, frame);
  std::fill_n(frame.words + step.destination.index, pad_lane_count(frame.lane_count), 0);
  return true;
}

inline bool Formula::run_steps(const Step& step, Frame& frame) {
  const auto* formula = reinterpret_cast<const Formula*>(frame.words[step.sources[2].index]);
  for (uint64_t* words = frame.words + kFirstConstantIndex;
       const Chunk& chunk : formula->constants_)
    std::memcpy(std::exchange(words, words + kChunkLaneCount), chunk.data(), sizeof(chunk));
  for (size_t index = 0; index < formula->arguments_.size(); ++index) {
    if (const auto& argument = formula->arguments_[index])
      copy_lanes(frame, step.sources[index], *argument);
  }
  for (const Step& inner : formula->steps_) {
    if (!try_run_arithmetic<kFloatAdd, kFloatSubtract, kFloatMultiply, kFloatDivide, kFloatMinimum,
                            kFloatMaximum, kFloatLess, kFloatLessEqual, kSelect, kAnd, kOr, kXor>(
            inner, frame))
      inner.primitive(inner, frame);
  }
  copy_lanes(frame, formula->result_, step.destination);
  return true;
}

}  // namespace alate::simd

#pragma once

#include <algorithm>
#include <map>
#include <utility>

#include "simd/kernel.h"

namespace alate::simd {

/// Runs a Program directly, one iteration at a time, with unlimited fuel.
class ReferenceEvaluator {
 public:
  ReferenceEvaluator(const Program& program, Invocation& invocation)
      : instructions_(program.instructions),
        invocation_(invocation),
        values_(instructions_.size()) {}

  Outcome run() {
    size_t body = 0;
    while (instructions_[body].opcode != Opcode::kBody) ++body;
    if (!run_range(0, body)) return Outcome::kCheckFailed;
    for (; invocation_.begin < invocation_.end; ++invocation_.begin) {
      if (!run_range(body + 1, instructions_.size())) return Outcome::kCheckFailed;
    }
    return Outcome::kFinished;
  }

 private:
  using enum Opcode;

  uint64_t get_value(ValueId id) const { return id == kNoValue ? 0 : values_[id]; }
  uint64_t get_operand(size_t index, int position) const {
    return get_value(instructions_[index].operands[position]);
  }

  size_t find_region_end(size_t index) const {
    for (int depth = 0;; ++index) {
      const Opcode opcode = instructions_[index].opcode;
      if (opcode == kIf || opcode == kLoop) ++depth;
      if ((opcode == kEndIf || opcode == kEndLoop) && --depth == 0) return index;
    }
  }

  bool run_range(size_t begin, size_t end) {
    for (size_t index = begin; index < end; ++index) {
      const Opcode opcode = instructions_[index].opcode;
      if (opcode == kIf || opcode == kLoop) {
        const size_t start = std::exchange(index, find_region_end(index));
        if (!(opcode == kIf ? run_if(start, index) : run_loop(start, index))) return false;
      } else if (!run_instruction(index)) {
        return false;
      }
    }
    return true;
  }

  bool run_if(size_t start, size_t end) {
    std::fill(&values_[start], &values_[end], 0);
    return get_operand(start, 0) == 0 || run_range(start + 1, end);
  }

  bool run_loop(size_t start, size_t end) {
    for (int position = 0; position == 0 || get_operand(end, 0) != 0; position = 1) {
      std::vector<uint64_t> phis;
      size_t index = start + 1;
      while (instructions_[index].opcode == kPhi) phis.push_back(get_operand(index++, position));
      std::ranges::copy(phis, &values_[start + 1]);
      if (!run_range(index, end)) return false;
    }
    return true;
  }

  bool run_instruction(size_t index) {
    const Instruction& instruction = instructions_[index];
    const uint64_t a = get_operand(index, 0);
    const uint64_t b = get_operand(index, 1);
    const uint64_t c = get_operand(index, 2);
    const int64_t immediate = instruction.immediate;
    const auto get_word = [&](uint64_t word_index) -> uint64_t& {
      return *reinterpret_cast<uint64_t*>(a + 8 * word_index + immediate);
    };
    uint64_t& result = values_[index] = 0;
    if (instruction.mask != kNoValue && values_[instruction.mask] == 0) return true;
    uint64_t* arguments = invocation_.arguments;
    switch (instruction.opcode) {
      // clang-format off
      case kConstant: result = immediate; break;
      case kArgument: result = arguments[immediate]; break;
      case kIteration: result = invocation_.begin; break;
      case kCheck: return a != 0;
      case kLoad: result = get_word(b); break;
      case kLoadConsecutive: result = get_word(invocation_.begin); break;
      case kLoadPrivate: result = private_memory_.at(a); break;
      case kStorePrivate: private_memory_[a] = b; break;
      case kCall: result = reinterpret_cast<Callback>(immediate)(invocation_.context, a, b, c); break;
      case kStore: get_word(b) = c; break;
      case kLoadDescending: result = get_word(-invocation_.begin); break;
      case kStoreDescending: get_word(-invocation_.begin) = b; break;
      case kStoreConsecutive: get_word(invocation_.begin) = b; break;
      // clang-format on
      case kReduce:
        arguments[immediate] =
            instruction.reducer == kCopy
                ? a
                : evaluate_arithmetic(instruction.reducer, arguments[immediate], a, 0, 0);
        break;
      default:
        result = evaluate_arithmetic(instruction.opcode, a, b, c, immediate);
    }
    return true;
  }

  const std::vector<Instruction>& instructions_;
  Invocation& invocation_;
  std::vector<uint64_t> values_;
  std::map<uint64_t, uint64_t> private_memory_;
};

}  // namespace alate::simd

#include "simd/ir.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "simd/arithmetic.h"

namespace alate::simd {
namespace {

using enum Opcode;

// clang-format off
constexpr std::string_view kOpcodeNames[] = {
    "constant", "argument", "iteration", "copy", "select",
    "add", "subtract", "multiply", "quotient", "remainder", "modulo", "and", "and_not", "or", "xor",
    "shift_left", "shift_right", "shift_right_arithmetic", "rotate_left",
    "equal", "less", "less_unsigned", "fits_fixnum",
    "float_add", "float_subtract", "float_multiply", "float_divide", "float_minimum",
    "float_maximum", "float_equal", "float_less", "float_less_equal",
    "sqrt", "floor", "ceiling", "truncate", "round", "integer_to_float", "float_to_integer",
    "exp", "log", "sin", "cos", "tan", "asin", "acos", "atan", "normal_cdf", "normal_quantile",
    "pow", "atan2", "random_word", "decode_float",
    "check", "load", "load_consecutive", "load_descending", "load_private", "store_private",
    "store_owned", "call", "call_cached", "call_formula",
    "store", "store_consecutive", "store_descending", "reduce",
    "body", "if", "end_if", "loop", "phi", "end_loop", "while", "any"};
// clang-format on
static_assert(std::size(kOpcodeNames) == kOpcodeCount);

bool is_always_varying(Opcode opcode) {
  return opcode == kIteration || opcode == kStoreOwned || is_consecutive(opcode) ||
         is_private_access(opcode);
}

/// Words are untyped, so the notation is a guess from the magnitude.
std::string format_word(int64_t word) {
  if (word == static_cast<int32_t>(word)) return std::to_string(word);
  const auto number = std::bit_cast<double>(word);
  if (std::fabs(number) > 1e-12 && std::fabs(number) < 1e12) return fmt::format("{:#}", number);
  return fmt::format("{:#x}", static_cast<uint64_t>(word));
}

/// Follows the structure of a program, one instruction at a time.
class StructureChecker {
 public:
  /// Returns why `opcode` cannot come next, or nullptr.
  const char* check_opcode(Opcode opcode) {
    const Opcode previous = std::exchange(previous_, opcode);
    if (has_effect_ && !is_effect(opcode) && opcode != kConstant) return "follows an effect";
    if (is_in_body_ && is_effect(opcode)) {
      has_effect_ = true;
      if (!regions_.empty()) return "is an effect in a region";
    } else if (opcode == kBody) {
      if (std::exchange(is_in_body_, true) || !regions_.empty()) return "is repeated or nested";
    } else if (opcode == kIf || opcode == kLoop) {
      regions_.push_back(opcode == kIf ? kEndIf : kEndLoop);
    } else if (opcode == kEndIf || opcode == kEndLoop) {
      if (regions_.empty() || regions_.back() != opcode) return "ends no region";
      regions_.pop_back();
    } else if (opcode == kPhi && previous != kLoop && previous != kPhi) {
      return "is not at the head of a loop";
    }
    return nullptr;
  }

  bool is_in_body() const { return is_in_body_; }
  bool is_complete() const { return is_in_body_ && regions_.empty(); }

 private:
  std::vector<Opcode> regions_;  // The opcodes that end the open regions.
  Opcode previous_ = kBody;
  bool is_in_body_ = false;
  bool has_effect_ = false;
};

}  // namespace

std::string_view get_opcode_name(Opcode opcode) {
  return kOpcodeNames[static_cast<size_t>(opcode)];
}

uint64_t evaluate_arithmetic(Opcode opcode, uint64_t a, uint64_t b, uint64_t c, int64_t immediate) {
  return compute_lane(opcode, a, b, c, immediate);
}

std::vector<bool> find_varying_values(const Program& program) {
  std::vector<bool> is_varying(program.instructions.size());
  const auto is_varying_value = [&](ValueId id) { return id != kNoValue && is_varying[id]; };
  // Only a phi can have an operand that becomes varying later in a pass.
  for (bool needs_pass = true; std::exchange(needs_pass, false);) {
    bool is_in_body = false;
    bool has_uniform_phi = false;
    bool has_varying = false;
    for (size_t index = 0; index < program.instructions.size(); ++index) {
      const Instruction& instruction = program.instructions[index];
      const Opcode opcode = instruction.opcode;
      is_in_body |= opcode == kBody;
      if (is_always_varying(opcode) || (is_in_body && is_effect(opcode)) ||
          ((has_varying || opcode == kPhi) &&
           std::ranges::any_of(instruction.operands, is_varying_value))) {
        needs_pass |= has_uniform_phi && !is_varying[index];
        is_varying[index] = has_varying = true;
      } else {
        has_uniform_phi |= opcode == kPhi;
      }
    }
  }
  return is_varying;
}

std::string find_violation(const Program& program) {
  const std::vector<Instruction>& instructions = program.instructions;
  const auto describe_problem = [&](size_t index, std::string_view problem) {
    return fmt::format("instruction {} ({}) {}", index, get_opcode_name(instructions[index].opcode),
                       problem);
  };
  for (size_t index = 0; index < instructions.size(); ++index) {
    const std::array<ValueId, 4> inputs = instructions[index].get_inputs();
    for (size_t position = 0; position < inputs.size(); ++position) {
      const bool is_back_edge = instructions[index].opcode == kPhi && position == 1;
      if (inputs[position] == kNoValue && !is_back_edge) continue;
      const auto input = static_cast<size_t>(inputs[position]);
      if (input >= (is_back_edge ? instructions.size() : index) ||
          !has_result(instructions[input].opcode)) {
        return describe_problem(index, "has an undefined input");
      }
    }
  }
  const std::vector<bool> is_varying = find_varying_values(program);
  StructureChecker checker;
  for (size_t index = 0; index < instructions.size(); ++index) {
    if (const char* problem = checker.check_opcode(instructions[index].opcode)) {
      return describe_problem(index, problem);
    }
    if (is_varying[index] && !checker.is_in_body()) {
      return describe_problem(index, "is varying before the body");
    }
  }
  return checker.is_complete() ? "" : "the program has no body, or an unclosed region";
}

std::string print_program(const Program& program) {
  const std::vector<bool> is_varying = find_varying_values(program);
  std::vector<std::string> names;
  std::array<int, 2> counts{};
  for (const Instruction& instruction : program.instructions) {
    const int kind = is_varying[names.size()] ? 1 : 0;
    names.push_back(has_result(instruction.opcode) ? fmt::format("{}{}", "uv"[kind], counts[kind]++)
                                                   : "");
  }
  std::string text;
  size_t indentation = 0;
  for (size_t index = 0; index < names.size(); ++index) {
    const Instruction& instruction = program.instructions[index];
    const Opcode opcode = instruction.opcode;
    if ((opcode == kEndIf || opcode == kEndLoop) && indentation > 0) indentation -= 2;
    text.append(indentation, ' ');
    if (opcode == kIf || opcode == kLoop) indentation += 2;
    if (has_result(opcode)) text += names[index] + " = ";
    text += get_opcode_name(opcode);
    if (opcode == kReduce) text.append(" ").append(get_opcode_name(instruction.reducer));
    for (const ValueId operand : instruction.operands) {
      if (operand != kNoValue) text += " " + names[operand];
    }
    if (instruction.immediate != 0 || opcode <= kArgument || opcode == kReduce) {
      text += " " + format_word(instruction.immediate);
    }
    if (instruction.mask != kNoValue) text += " where " + names[instruction.mask];
    text += '\n';
  }
  return text;
}

}  // namespace alate::simd

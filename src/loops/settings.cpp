#include "loops/settings.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

namespace alate::loops {
namespace {

/// The index in `choices` of the variable `name`, or 0 if it is not set.
size_t read_choice(const char* name, std::initializer_list<std::string_view> choices) {
  const char* text = std::getenv(name);
  if (text == nullptr || *text == '\0') return 0;
  const auto* choice = std::ranges::find(choices, text);
  if (choice == choices.end()) {
    throw std::invalid_argument(
        fmt::format("{} must be one of {}, not {}", name, fmt::join(choices, ", "), text));
  }
  return choice - choices.begin();
}

Settings read_settings() {
  using enum math::InstructionSet;
  constexpr math::InstructionSet kInstructionSets[] = {kAvx512, kAvx2, kBaseline};
  enum Mode : uint8_t { kOn, kBatches, kOff, kEager, kEagerNests };
  const size_t mode = read_choice("ALATE_LOOPS", {"on", "batches", "off", "eager", "eager-nests"});
  const size_t log_level = read_choice("ALATE_LOOP_LOG", {"off", "decisions", "programs"});
  const math::InstructionSet instruction_set =
      std::min(math::detect_instruction_set(),
               kInstructionSets[read_choice("ALATE_LOOP_ISA", {"avx512", "avx2", "baseline"})]);
  return {.is_enabled = mode > kOff || (mode < kOff && instruction_set != kBaseline),
          .is_eager = mode > kOff,
          .compiles_nests = (mode == kOn || mode == kEagerNests) && instruction_set != kBaseline,
          .logs_decisions = log_level >= 1,
          .logs_programs = log_level >= 2,
          .executor = read_choice("ALATE_LOOP_EXECUTOR", {"fused", "interpreter"}) == 0
                          ? simd::Executor::kFusedCode
                          : simd::Executor::kInterpreter,
          .instruction_set = instruction_set};
}

}  // namespace

const Settings& get_settings() {
  static const Settings settings = read_settings();
  return settings;
}

}  // namespace alate::loops

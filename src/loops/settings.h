#pragma once

#include "simd/kernel.h"

namespace alate::loops {

struct Settings {
  bool is_enabled = true;
  /// Compiles each loop at once and ignores the cost model, for tests.
  bool is_eager = false;
  bool compiles_nests = true;
  bool logs_decisions = false;
  bool logs_programs = false;
  simd::Executor executor = simd::Executor::kFusedCode;
  math::InstructionSet instruction_set = math::InstructionSet::kBaseline;
};

/// From the environment variables in docs/internals/vectorizer.md. Throws std::invalid_argument.
const Settings& get_settings();

}  // namespace alate::loops

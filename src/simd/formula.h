#pragma once

#include <optional>

#include "simd/plan.h"

namespace alate::simd {

/// A function of two words, which kCallFormula applies to a batch. Creating one takes no code
/// generation, so a compiled loop can call a different one in each run. Thread-safe.
class Formula {
 public:
  /// `program` has only kArgument 0 and 1, constants and arithmetic, and its last instruction is
  /// the result. Returns nothing for another program, or one of over kMaxFormulaSize instructions.
  static std::optional<Formula> create(Program program, math::InstructionSet instruction_set);

  /// The Callback of kCallFormula. `formula` is the address of a Formula, or 0 for the result 0.
  static uint64_t evaluate_lane(void* context, uint64_t a, uint64_t b, uint64_t formula);
  /// The Primitive of a varying kCallFormula.
  static bool run_call(const Step& step, Frame& frame);

 private:
  static bool run_steps(const Step& step, Frame& frame);

  Program program_;
  using Chunk = std::array<uint64_t, kChunkLaneCount>;
  std::vector<Chunk> constants_;   ///< Each in all lanes of a chunk.
  Primitive run_steps_ = nullptr;  ///< For the instruction set.
  std::vector<Step> steps_;
  std::array<std::optional<Location>, 2> arguments_;
  Location result_;
};

}  // namespace alate::simd

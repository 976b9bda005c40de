#pragma once

#include <optional>

#include "simd/kernel.h"
#include "simd/plan.h"

namespace alate::simd {

inline constexpr size_t kMaxFormulaSize = 96;

/// A function of two words, which kCallFormula applies to a batch, so a compiled loop can call a
/// different one in each run. Its machine code is generated only once it is hot. Thread-safe.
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
  Program program_;
  /// Its arguments are the addresses of the lanes of the two operands and of the result.
  std::unique_ptr<Kernel> kernel_;
};

}  // namespace alate::simd

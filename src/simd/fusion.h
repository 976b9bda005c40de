#pragma once

#include "simd/plan.h"

namespace alate::simd {

/// A unit of machine code.
struct Block {
  enum class Kind : uint8_t {
    kControl,    ///< One step of control flow
    kUniform,    ///< One step as scalar instructions
    kPrimitive,  ///< One step as a call of its primitive
    kLaneLoop,   ///< Varying steps, fused into one loop over the registers of the batch
  };

  Kind kind;
  const Step* step = nullptr;
  std::vector<const Step*> fused_steps;  ///< For kLaneLoop
};

struct Schedule {
  std::vector<Block> blocks;
  /// By ValueId: whether a varying value or a constant must be in the Frame, because a primitive or
  /// another lane loop reads it.
  std::vector<bool> is_stored;
  std::vector<int> use_counts;  ///< By ValueId
};

/// Groups the steps of `plan` into as few lane loops as their order allows. Uniform steps move
/// ahead of the lane loop that they would otherwise split.
Schedule fuse_steps(const Plan& plan);

}  // namespace alate::simd

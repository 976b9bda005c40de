#pragma once

#include <algorithm>
#include <memory>

#include "math/instruction_set.h"
#include "simd/frame.h"
#include "simd/ir.h"

namespace alate::simd {

/// Where a value is in Frame::words.
struct Location {
  uint32_t index = 0;
  bool is_varying = false;
};

struct SkippedValue : Location {
  ValueId value;
};

struct Step;
/// Runs `step` on the current batch. Returns false if a check fails.
using Primitive = bool (*)(const Step& step, Frame& frame);

/// An instruction of a Plan. Unlike in a Program, phis are replaced by copies, and a branch or a
/// uniform step reads a varying mask through kAny. A uniform kCheck keeps that mask as operand b.
/// The immediate of a private access is Plan::lane_count.
struct Step : Instruction {
  ValueId result = kNoValue;
  /// Whether the step processes every lane. That holds for kAny, although its result is uniform.
  bool is_varying = false;
  /// For kIf, kLoop and kEndLoop, the index of the step at the other end of the region. For kWhile,
  /// that of its kLoop.
  uint32_t partner = 0;
  /// For kIf, the values that the region defines and that are used after it.
  std::vector<SkippedValue> skipped_values;

  Primitive primitive = nullptr;
  math::InstructionSet instruction_set = math::InstructionSet::kBaseline;
  /// Of get_inputs(). A missing operand is the constant 0, and a missing mask is true.
  std::array<Location, 4> sources;
  Location destination;

  bool skips_varying_values() const {
    return std::ranges::any_of(skipped_values, &Location::is_varying);
  }
};

/// A Program in the form that both executors run. It starts with all constants and arguments.
struct Plan {
  std::vector<Step> steps;
  std::vector<Location> locations;  ///< By ValueId
  ValueId zero = kNoValue;
  ValueId true_mask = kNoValue;
  int lane_count = 0;
  uint32_t first_slot_index = 0;  ///< In Frame::words
};

/// Removes dead code from a valid `program`, and converts the rest to steps.
Plan lower_program(const Program& program);

/// Matches the regions of `plan` and sets its locations. Returns false if they exceed a Frame.
bool assign_locations(Plan& plan);

}  // namespace alate::simd

#pragma once

#include <cstdint>

#include "math/instruction_set.h"
#include "simd/frame.h"

namespace alate::simd {

/// One bit for each lane, in one byte for each register.
using LaneSet = std::array<uint8_t, kMaxLaneCount / 4>;

/// Moves the active lanes of a batch to its front and back. `count` is a padded number of lanes,
/// and every array has room for that many.
struct LanePacker {
  /// Returns the number of true `masks`.
  int64_t (*find_lanes)(const double* masks, int64_t count, LaneSet& lanes);
  void (*pack_lanes)(const double* values, int64_t count, const LaneSet& lanes, double* packed);
  /// An inactive lane receives 0.
  void (*unpack_lanes)(const double* packed, int64_t count, const LaneSet& lanes, double* values);
};

/// Returns nullptr for InstructionSet::kBaseline.
const LanePacker* find_lane_packer(math::InstructionSet instruction_set);

}  // namespace alate::simd

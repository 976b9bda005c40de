#pragma once

#include "simd/ir.h"

// What several passes over a Program need.
namespace alate::simd {

/// For each instruction, whether it has no result, or a live instruction uses its result.
std::vector<bool> find_live_instructions(const Program& program);

/// The first and last instructions that use a value.
struct UseRange {
  ValueId first = INT32_MAX;
  ValueId last = 0;
};

/// Counts only the uses by instructions for which `is_user` is true.
std::vector<UseRange> find_use_ranges(const Program& program, const std::vector<bool>& is_user);

/// `order` is a permutation of the ids of `program`.
Program reorder_instructions(const Program& program, const std::vector<ValueId>& order);

}  // namespace alate::simd

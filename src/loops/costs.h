#pragma once

#include "loops/lowering/schedule.h"

// The cost model. All costs are rough times in nanoseconds.
namespace alate::loops {

/// Of leaving native code for a batch, and of returning to it.
inline constexpr double kEntryCost = 100;

/// For Heap::charge_fuel.
inline constexpr int kNanosecondsPerFuel = 8;

struct Costs {
  /// The time that running `iteration_count` iterations as a batch saves.
  double estimate_gain(int64_t iteration_count) const;

  double scalar_iteration = 0;
  double lane = 0;
  double lane_group = 0;  ///< The uniform work of the body, which it repeats every `lane_count`.
  double entry = 0;
  int64_t lane_count = 1;
};

double get_scalar_cost(Operation operation);
/// Per lane, for a varying instruction.
double get_vector_cost(Operation operation, int vector_width);
/// Without the slow operations, such as division, which the caller adds.
double estimate_scalar_iteration(const Profile& profile);

}  // namespace alate::loops

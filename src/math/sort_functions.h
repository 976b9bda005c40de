#pragma once

#include <cstddef>

#include "math/instruction_set.h"

namespace alate::math {

/// The steps of a quicksort of doubles, none of which may be NaN or -0.0.
struct SortFunctions {
  size_t max_short_count;

  /// Requires `count` <= `max_short_count`.
  void (*sort_short_array)(double* numbers, size_t count);
  /// Moves the numbers below `pivot` to the front, and returns how many there are. Requires
  /// `count` > `max_short_count`.
  size_t (*partition_array)(double* numbers, size_t count, double pivot);
};

/// The CPU must support `instruction_set`.
const SortFunctions& get_sort_functions(InstructionSet instruction_set);

}  // namespace alate::math

#pragma once

#include <string>
#include <vector>

#include "objects/bound_object.h"

// Finds this node's most used shared cells by sampling, so that reads write no shared counter.

namespace alate {

struct CellActivity {
  uint64_t serial = 0;
  std::string name;
  uint64_t operation_count = 0;  ///< An estimate, since the cell entered the list.
};

inline constexpr int kMeanCellSampleInterval = 128;

/// Records a sample and restarts `countdown`, the number of operations before the next one.
void sample_cell_operations(const BoundObject& cell, int64_t& countdown);

inline void count_cell_operations(const BoundObject& cell, size_t operation_count) {
  static thread_local constinit int64_t countdown = kMeanCellSampleInterval;
  countdown -= static_cast<int64_t>(operation_count);
  if (countdown <= 0) [[unlikely]] {
    sample_cell_operations(cell, countdown);
  }
}

/// A bounded number of the most recently sampled cells. Thread-safe.
std::vector<CellActivity> list_active_cells();

}  // namespace alate

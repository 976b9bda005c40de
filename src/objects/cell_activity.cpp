#include "objects/cell_activity.h"

#include <mutex>
#include <random>

namespace alate {
namespace {

constexpr size_t kMaxCellCount = 32;

std::mutex activity_mutex;
std::vector<CellActivity> active_cells;  // The most recently sampled is first.

}  // namespace

void sample_cell_operations(const BoundObject& cell, int64_t& countdown) {
  static std::minstd_rand generator;
  const std::lock_guard guard(activity_mutex);
  auto entry =
      std::find_if(active_cells.begin(), active_cells.end(),
                   [&](const CellActivity& other) { return other.serial == cell.get_id().serial; });
  if (entry == active_cells.end()) {
    if (active_cells.size() == kMaxCellCount) active_cells.pop_back();
    entry = active_cells.insert(active_cells.end(),
                                {cell.get_id().serial, std::string(cell.get_name())});
  }
  entry->operation_count += kMeanCellSampleInterval - countdown;
  std::rotate(active_cells.begin(), entry, entry + 1);
  // A fixed interval would always sample the same cell of a loop.
  countdown = std::uniform_int_distribution(1, 2 * kMeanCellSampleInterval - 1)(generator);
}

std::vector<CellActivity> list_active_cells() {
  const std::lock_guard guard(activity_mutex);
  return active_cells;
}

}  // namespace alate

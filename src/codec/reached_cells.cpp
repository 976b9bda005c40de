#include "codec/reached_cells.h"

#include <algorithm>
#include <mutex>

#include "bytecode/closure.h"
#include "codec/segments/segment_instance.h"
#include "codec/variable_names.h"

namespace alate {
namespace {

bool is_cell(Value value) {
  using enum ObjectType;
  return std::ranges::any_of(std::array{kBox, kVariable, kSharedBox, kSharedVariable},
                             [&](ObjectType type) { return has_type(value, type); });
}

/// Returns the cells that `root`, an object of the read-only `segment`, reaches.
std::vector<Value> obtain_segment_cells(const SegmentInstance& segment, Value root) {
  constexpr size_t kMinCachedObjectCount = 64;
  static std::mutex mutex;
  auto& cache = segment.obtain_extension().reached_cells;
  {
    const std::lock_guard lock(mutex);
    if (const auto entry = cache.find(root.get_bits()); entry != cache.end()) return entry->second;
  }
  std::vector<Value> cells;
  size_t object_count = 0;
  visit_with_variable_names(root, [&](Value object, Value) {
    ++object_count;
    if (is_cell(object)) cells.push_back(object);
    return !is_cell(object) && !EnvironmentRef::matches(object) && may_reach_cell(object);
  });
  if (object_count >= kMinCachedObjectCount) {
    const std::lock_guard lock(mutex);
    cache.try_emplace(root.get_bits(), cells);
  }
  return cells;
}

}  // namespace

bool may_reach_cell(Value object) {
  if (is_cell(object)) return true;
  const SegmentInstance* segment = SegmentInstance::find_containing(object);
  return segment != nullptr && (segment->is_writable() || segment->get_reach().has_shared_cell);
}

std::vector<Value> list_reached_cells(Value value) {
  std::vector<Value> cells;
  if (!value.is_pointer()) return cells;
  visit_with_variable_names(value, [&](Value object, Value) {
    if (is_cell(object)) cells.push_back(object);
    if (is_cell(object) || EnvironmentRef::matches(object)) return false;
    if (!is_in_shared_space(object)) return true;
    if (!may_reach_cell(object)) return false;
    const SegmentInstance& segment = *SegmentInstance::find_containing(object);
    if (segment.is_writable()) return true;
    std::ranges::copy(obtain_segment_cells(segment, object), std::back_inserter(cells));
    return false;
  });
  std::ranges::for_each(cells, mark_if_collecting);
  return cells;
}

}  // namespace alate

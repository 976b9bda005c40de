#include "builtins/sharing/cell_search.h"

#include <boost/container/static_vector.hpp>

#include "codec/promise_copies.h"
#include "codec/segments/segment_instance.h"
#include "codec/segments/snapshot.h"
#include "codec/segments/stub_insertion.h"
#include "objects/shared_cell.h"

namespace alate {

namespace {

constexpr size_t kMinLargeSegmentSize = 4096;

/// Returns what a search visits for `value`, or #f if that reaches no cell or stub.
Value find_searched_object(Value value, size_t min_large_size = kMinLargeSegmentSize) {
  if (!value.is_pointer()) return kFalse;
  if (!is_in_shared_space(value)) {
    const bool may_have_snapshot = value.is_closure() || EnvironmentRef::matches(value);
    const Value snapshot = may_have_snapshot ? find_snapshot(value, get_snapshot_epoch()) : kFalse;
    if (snapshot.is_false()) return value;
    value = snapshot;
  }
  if (is_shared_container(value) || is_active_stub(value)) return value;
  const SegmentInstance* segment = SegmentInstance::find_containing(value);
  if (segment == nullptr || !segment->may_reach_stub_or_cell()) return kFalse;
  const bool is_large = !segment->is_writable() && segment->get_size() >= min_large_size;
  return is_large ? segment->get_value() : value;
}

/// Follows a private list past some elements that are no pointers. The pairs in between need no
/// record of their visit, because the search stops at one of the next that have one.
Value skip_atomic_elements(Value list) {
  constexpr int kMaxSkippedCount = 31;
  const auto is_private_pair = [](Value value) {
    return value.is_pair() && !is_in_shared_space(value);
  };
  for (int count = 0; count < kMaxSkippedCount && is_private_pair(list) &&
                      !get_car(list).is_pointer() && is_private_pair(get_cdr(list));
       ++count)
    list = get_cdr(list);
  return list;
}

}  // namespace

bool is_small_without_cells(Value value) {
  constexpr size_t kMaxSlotCount = 64;
  boost::container::static_vector<Value, kMaxSlotCount> values = {value};
  for (size_t index = 0; index < values.size(); ++index) {
    const Value object = find_searched_object(values[index]);
    if (object.is_false()) continue;
    if (is_in_shared_space(object)) return false;
    const std::span<const Value> slots = get_sent_slots(object);
    if (values.size() + slots.size() > kMaxSlotCount) return false;
    values.insert(values.end(), slots.begin(), slots.end());
  }
  return true;
}

void CellSearch::add_value(Value value) {
  if (!value.is_pointer()) return;
  value = find_searched_object(value, visitors_.visit_stub ? kMinLargeSegmentSize : 0);
  if (value.is_false()) return;
  if (visited_.insert(value).second) pending_.push_back(value);
}

void CellSearch::run_search(Heap& heap) {
  while (!pending_.empty()) {
    const Value object = pending_.back();
    pending_.pop_back();
    if (has_type(object, ObjectType::kSegment)) {
      search_segment(*SegmentInstance::find_containing(object));
    } else if (is_shared_container(object)) {
      visitors_.visit_cell(object);
    } else if (is_active_stub(object)) {
      if (visitors_.visit_stub) visitors_.visit_stub(object);
    } else {
      if (has_type(object, ObjectType::kPromise)) add_value(resolve_promise_state(object));
      for (const Value slot : get_sent_slots(skip_atomic_elements(object))) add_value(slot);
    }
  }
  heap.charge_fuel(visited_.size());
}

void CellSearch::search_segment(const SegmentInstance& segment) {
  if (visitors_.enter_segment && !visitors_.enter_segment(segment)) return;
  if (!segment.get_reach().has_stub || !visitors_.visit_stub) {
    for (const Value exit : segment.get_cell_exits()) add_value(exit);
    return;
  }
  const auto add_slot = [&](Value slot) {
    if (segment.get_offset(slot) >= segment.get_size() || is_active_stub(slot)) add_value(slot);
  };
  scan_slots(segment.get_words(), add_slot);
}

}  // namespace alate

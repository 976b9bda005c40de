#include "builtins/sharing/cell_search.h"

#include "codec/promise_copies.h"
#include "codec/segments/segment_instance.h"
#include "codec/segments/snapshot.h"
#include "codec/segments/stub_insertion.h"
#include "objects/shared_cell.h"

namespace alate {

void CellSearch::add_value(Value value) {
  constexpr size_t kMinLargeSegmentSize = 4096;
  if (!value.is_pointer()) return;
  if (!is_in_shared_space(value)) {
    const bool may_have_snapshot = value.is_closure() || EnvironmentRef::matches(value);
    const Value snapshot = may_have_snapshot ? find_snapshot(value, get_snapshot_epoch()) : kFalse;
    if (!snapshot.is_false()) value = snapshot;
  }
  if (is_in_shared_space(value) && !is_shared_cell(value) && !is_active_stub(value)) {
    const SegmentInstance* segment = SegmentInstance::find_containing(value);
    if (segment == nullptr || !segment->may_reach_stub_or_cell()) return;
    if (!segment->is_writable() && segment->get_size() >= kMinLargeSegmentSize)
      value = segment->get_value();
  }
  if (visited_.insert(value).second) pending_.push_back(value);
}

void CellSearch::run_search(Heap& heap) {
  while (!pending_.empty()) {
    const Value object = pending_.back();
    pending_.pop_back();
    if (has_type(object, ObjectType::kSegment)) {
      search_segment(*SegmentInstance::find_containing(object));
    } else if (is_shared_cell(object)) {
      visitors_.visit_cell(object);
    } else if (is_active_stub(object)) {
      visitors_.visit_stub(object);
    } else {
      if (has_type(object, ObjectType::kPromise)) add_value(resolve_promise_state(object));
      for (const Value slot : get_sent_slots(object)) add_value(slot);
    }
  }
  heap.charge_fuel(visited_.size());
}

void CellSearch::search_segment(const SegmentInstance& segment) {
  if (visitors_.enter_segment && !visitors_.enter_segment(segment)) return;
  if (!segment.get_reach().has_stub) {
    for (const Value exit : segment.get_cell_exits()) add_value(exit);
    return;
  }
  const auto add_slot = [&](Value slot) {
    if (segment.get_offset(slot) >= segment.get_size() || is_active_stub(slot)) add_value(slot);
  };
  scan_slots(segment.get_words(), add_slot);
}

}  // namespace alate
